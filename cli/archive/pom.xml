<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.understudy</groupId>
    <artifactId>understudy-parent</artifactId>
    <version>0.1.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>understudy-archive</artifactId>
  <packaging>pom</packaging>
  <description>The launcher and its jars, for a machine with only a JDK.</description>

  <dependencies>
    <dependency><groupId>dev.understudy</groupId><artifactId>understudy-cli</artifactId></dependency>
    <!-- It must be built first, and stays out of lib/. -->
    <dependency><groupId>dev.understudy</groupId><artifactId>understudy-remote</artifactId><version>${project.version}</version><scope>provided</scope></dependency>
  </dependencies>

  <build>
    <finalName>understudy-${project.version}</finalName>
    <plugins>
      <plugin>
        <artifactId>maven-assembly-plugin</artifactId>
        <version>3.7.1</version>
        <configuration>
          <appendAssemblyId>false</appendAssemblyId>
          <attach>false</attach>
          <tarLongFileMode>posix</tarLongFileMode>
        </configuration>
        <executions>
          <execution>
            <id>rocksdb</id>
            <phase>package</phase>
            <goals><goal>single</goal></goals>
            <configuration>
              <descriptors><descriptor>rocksdb.xml</descriptor></descriptors>
              <finalName>rocksdbjni-linux</finalName>
            </configuration>
          </execution>
          <execution>
            <id>zstd</id>
            <phase>package</phase>
            <goals><goal>single</goal></goals>
            <configuration>
              <descriptors><descriptor>zstd.xml</descriptor></descriptors>
              <finalName>zstd-jni-linux</finalName>
            </configuration>
          </execution>
          <execution>
            <id>contents</id>
            <phase>package</phase>
            <goals><goal>single</goal></goals>
            <configuration>
              <descriptors><descriptor>contents.xml</descriptor></descriptors>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
