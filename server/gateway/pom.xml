<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.understudy</groupId>
    <artifactId>understudy-parent</artifactId>
    <version>0.1.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>understudy-gateway</artifactId>
  <description>Serves a hosted service over the Redis protocol.</description>

  <properties>
    <!-- These tests fill or watch their JVM's memory, threads and log, so each has it alone. -->
    <tests.sideBySide>false</tests.sideBySide>
    <forkCount>0.25C</forkCount>
  </properties>

  <dependencies>
    <dependency><groupId>org.agrona</groupId><artifactId>agrona</artifactId></dependency>
    <dependency><groupId>dev.understudy</groupId><artifactId>understudy-remote-classes</artifactId></dependency>
    <dependency><groupId>io.netty</groupId><artifactId>netty-codec-redis</artifactId></dependency>
    <dependency><groupId>dev.understudy</groupId><artifactId>understudy-marks</artifactId><scope>test</scope></dependency>
  </dependencies>
</project>
