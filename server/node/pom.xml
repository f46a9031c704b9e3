<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.understudy</groupId>
    <artifactId>understudy-parent</artifactId>
    <version>0.1.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>understudy-node</artifactId>
  <description>Replication, leases and reconfiguration.</description>

  <dependencies>
    <dependency><groupId>dev.understudy</groupId><artifactId>understudy-state</artifactId></dependency>
    <dependency><groupId>dev.understudy</groupId><artifactId>understudy-conversion</artifactId></dependency>
    <dependency><groupId>dev.understudy</groupId><artifactId>understudy-emulator</artifactId><scope>test</scope></dependency>
    <dependency><groupId>dev.understudy</groupId><artifactId>understudy-marks</artifactId><scope>test</scope></dependency>
    <dependency><groupId>org.agrona</groupId><artifactId>agrona</artifactId></dependency>
  </dependencies>
</project>
