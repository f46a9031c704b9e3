<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.understudy</groupId>
    <artifactId>understudy-parent</artifactId>
    <version>0.1.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>understudy-service</artifactId>
  <description>Binds an annotated interface and its class to a byte-level state machine.</description>

  <dependencies>
    <dependency><groupId>dev.understudy</groupId><artifactId>understudy-api</artifactId></dependency>
    <dependency><groupId>dev.understudy</groupId><artifactId>understudy-protocol</artifactId></dependency>
    <dependency><groupId>com.fasterxml.jackson.core</groupId><artifactId>jackson-databind</artifactId></dependency>
    <dependency><groupId>org.ow2.asm</groupId><artifactId>asm</artifactId></dependency>
    <dependency><groupId>dev.understudy</groupId><artifactId>understudy-marks</artifactId><scope>test</scope></dependency>
  </dependencies>
</project>
