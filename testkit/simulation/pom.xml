<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.understudy</groupId>
    <artifactId>understudy-parent</artifactId>
    <version>0.1.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>understudy-simulation</artifactId>
  <description>Whole clusters in the emulator: faults, checkers, exploration.</description>

  <properties>
    <argLine>${tests.emulating}</argLine>
  </properties>

  <dependencies>
    <dependency><groupId>dev.understudy</groupId><artifactId>understudy-emulator</artifactId></dependency>
    <dependency><groupId>dev.understudy</groupId><artifactId>understudy-node</artifactId></dependency>
    <dependency><groupId>dev.understudy</groupId><artifactId>understudy-manager</artifactId></dependency>
    <dependency><groupId>dev.understudy</groupId><artifactId>understudy-workload</artifactId></dependency>
    <dependency><groupId>org.junit.jupiter</groupId><artifactId>junit-jupiter-api</artifactId><scope>provided</scope></dependency>
    <dependency><groupId>dev.understudy</groupId><artifactId>understudy-gateway</artifactId><scope>test</scope></dependency>
    <dependency><groupId>dev.understudy</groupId><artifactId>understudy-marks</artifactId><scope>test</scope></dependency>
  </dependencies>

  <build>
    <plugins>
      <!-- The command line's tests restore backups into emulated regions. -->
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <version>3.4.2</version>
        <executions>
          <execution>
            <goals><goal>test-jar</goal></goals>
            <configuration>
              <!-- A build without tests resolves it too, and then gets an empty one. -->
              <skip>false</skip>
              <includes><include>**/*.class</include></includes>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
