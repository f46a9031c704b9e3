<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.understudy</groupId>
    <artifactId>understudy-parent</artifactId>
    <version>0.1.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>understudy-chat</artifactId>
  <description>A chat backend on messages, timers and events, with the users that test it.</description>

  <properties>
    <!-- These tests end before the optimizing compiler pays. -->
    <argLine>-XX:+UseParallelGC -XX:+UseCondCardMark -XX:TieredStopAtLevel=1 -XX:ReservedCodeCacheSize=240m</argLine>
  </properties>

  <dependencies>
    <dependency><groupId>dev.understudy</groupId><artifactId>understudy-api</artifactId></dependency>
    <dependency><groupId>dev.understudy</groupId><artifactId>understudy-remote-classes</artifactId><scope>provided</scope></dependency>
    <dependency><groupId>dev.understudy</groupId><artifactId>understudy-workload</artifactId><scope>provided</scope></dependency>
    <dependency><groupId>dev.understudy</groupId><artifactId>understudy-simulation</artifactId><scope>test</scope></dependency>
  </dependencies>

  <build>
    <finalName>chat</finalName>
  </build>
</project>
