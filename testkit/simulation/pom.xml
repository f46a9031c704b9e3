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
    <!-- Pauses do not show in emulated time, so only the collector's throughput counts. Optimized
         code would leave out the messages of exceptions that it throws often. -->
    <argLine>-XX:+UseParallelGC -XX:+UseCondCardMark -XX:+UseTransparentHugePages -XX:-OmitStackTraceInFastThrow</argLine>
    <!-- CI runs them as a job of their own, so that the command line's tests need not wait. -->
    <skipStories>${skipTests}</skipStories>
  </properties>

  <dependencies>
    <dependency><groupId>dev.understudy</groupId><artifactId>understudy-emulator</artifactId></dependency>
    <dependency><groupId>dev.understudy</groupId><artifactId>understudy-runtime</artifactId></dependency>
    <dependency><groupId>dev.understudy</groupId><artifactId>understudy-node</artifactId></dependency>
    <dependency><groupId>dev.understudy</groupId><artifactId>understudy-manager</artifactId></dependency>
    <dependency><groupId>dev.understudy</groupId><artifactId>understudy-workload</artifactId></dependency>
    <dependency><groupId>org.junit.jupiter</groupId><artifactId>junit-jupiter-api</artifactId><scope>provided</scope></dependency>
    <dependency><groupId>dev.understudy</groupId><artifactId>understudy-gateway</artifactId><scope>test</scope></dependency>
    <dependency><groupId>dev.understudy</groupId><artifactId>understudy-marks</artifactId><scope>test</scope></dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration><skipTests>${skipStories}</skipTests></configuration>
      </plugin>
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
