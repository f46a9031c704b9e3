<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.understudy</groupId>
    <artifactId>understudy-parent</artifactId>
    <version>0.1.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>understudy-state</artifactId>
  <description>Applied state: de-duplication, stores, checkpoints and copies.</description>

  <dependencies>
    <dependency><groupId>dev.understudy</groupId><artifactId>understudy-service</artifactId></dependency>
    <dependency><groupId>dev.understudy</groupId><artifactId>understudy-log</artifactId></dependency>
    <dependency><groupId>dev.understudy</groupId><artifactId>understudy-emulator</artifactId><scope>test</scope></dependency>
    <dependency><groupId>dev.understudy</groupId><artifactId>understudy-inbox</artifactId><scope>test</scope></dependency>
    <dependency><groupId>dev.understudy</groupId><artifactId>understudy-runtime</artifactId><scope>test</scope></dependency>
    <dependency><groupId>com.github.luben</groupId><artifactId>zstd-jni</artifactId></dependency>
    <dependency><groupId>org.agrona</groupId><artifactId>agrona</artifactId></dependency>
    <dependency><groupId>dev.understudy</groupId><artifactId>understudy-marks</artifactId><scope>test</scope></dependency>
  </dependencies>
</project>
