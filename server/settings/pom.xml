<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.understudy</groupId>
    <artifactId>understudy-parent</artifactId>
    <version>0.1.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>understudy-settings</artifactId>
  <description>Reads configuration and scenario files, and turns them into the servers' settings.</description>

  <dependencies>
    <dependency><groupId>dev.understudy</groupId><artifactId>understudy-node</artifactId></dependency>
    <dependency><groupId>dev.understudy</groupId><artifactId>understudy-manager</artifactId></dependency>
    <dependency><groupId>com.fasterxml.jackson.core</groupId><artifactId>jackson-databind</artifactId></dependency>
    <dependency><groupId>com.fasterxml.jackson.dataformat</groupId><artifactId>jackson-dataformat-toml</artifactId></dependency>
  </dependencies>
</project>
