<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.understudy</groupId>
    <artifactId>understudy-parent</artifactId>
    <version>0.1.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>understudy-architecture</artifactId>
  <description>Tests only: the rules that keep protocol code replayable and the public API closed.</description>

  <properties>
    <maven.install.skip>true</maven.install.skip>
  </properties>

  <dependencies>
    <dependency><groupId>dev.understudy</groupId><artifactId>understudy-simulation</artifactId><scope>test</scope></dependency>
    <dependency><groupId>dev.understudy</groupId><artifactId>understudy-inbox</artifactId><scope>test</scope></dependency>
    <dependency><groupId>dev.understudy</groupId><artifactId>understudy-remote-classes</artifactId><scope>test</scope></dependency>
    <dependency><groupId>dev.understudy</groupId><artifactId>understudy-gateway</artifactId><scope>test</scope></dependency>
    <dependency><groupId>com.tngtech.archunit</groupId><artifactId>archunit</artifactId><scope>test</scope></dependency>
    <dependency><groupId>org.slf4j</groupId><artifactId>slf4j-simple</artifactId><scope>test</scope></dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <version>3.4.2</version>
        <configuration><skipIfEmpty>true</skipIfEmpty></configuration>
      </plugin>
    </plugins>
  </build>
</project>
