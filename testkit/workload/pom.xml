<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.understudy</groupId>
    <artifactId>understudy-parent</artifactId>
    <version>0.1.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>understudy-workload</artifactId>
  <description>Scenarios, load, reports, histories and their checks.</description>

  <dependencies>
    <dependency><groupId>dev.understudy</groupId><artifactId>understudy-client</artifactId></dependency>
    <dependency><groupId>dev.understudy</groupId><artifactId>understudy-inbox</artifactId></dependency>
    <dependency><groupId>dev.understudy</groupId><artifactId>understudy-settings</artifactId></dependency>
    <dependency><groupId>org.ow2.asm</groupId><artifactId>asm</artifactId></dependency>
    <dependency><groupId>org.hdrhistogram</groupId><artifactId>HdrHistogram</artifactId></dependency>
    <dependency><groupId>dev.understudy</groupId><artifactId>understudy-emulator</artifactId><scope>test</scope></dependency>
  </dependencies>
</project>
