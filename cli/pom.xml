<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.understudy</groupId>
    <artifactId>understudy-parent</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>understudy-cli</artifactId>
  <description>The command line.</description>

  <dependencies>
    <dependency><groupId>dev.understudy</groupId><artifactId>understudy-simulation</artifactId></dependency>
    <dependency><groupId>dev.understudy</groupId><artifactId>understudy-remote</artifactId></dependency>
    <dependency><groupId>dev.understudy</groupId><artifactId>understudy-rocks</artifactId></dependency>
    <dependency><groupId>dev.understudy</groupId><artifactId>understudy-gateway</artifactId></dependency>
    <dependency><groupId>info.picocli</groupId><artifactId>picocli</artifactId></dependency>
    <dependency><groupId>org.slf4j</groupId><artifactId>slf4j-simple</artifactId></dependency>
  </dependencies>
</project>
