<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.understudy</groupId>
    <artifactId>understudy-parent</artifactId>
    <version>0.1.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>understudy-remote-classes</artifactId>
  <description>Connects the typed client to a real cluster.</description>

  <dependencies>
    <dependency><groupId>dev.understudy</groupId><artifactId>understudy-client</artifactId></dependency>
    <dependency><groupId>dev.understudy</groupId><artifactId>understudy-runtime</artifactId></dependency>
    <dependency><groupId>org.ow2.asm</groupId><artifactId>asm-analysis</artifactId></dependency>
    <dependency><groupId>dev.understudy</groupId><artifactId>understudy-marks</artifactId><scope>test</scope></dependency>
  </dependencies>
</project>
