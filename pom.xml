<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>dev.understudy</groupId>
  <artifactId>understudy-parent</artifactId>
  <version>0.1.0</version>
  <packaging>pom</packaging>
  <name>Understudy</name>
  <description>Turns a single-machine Java service into a partitioned, replicated one.</description>

  <licenses>
    <license><name>Apache-2.0</name><url>https://www.apache.org/licenses/LICENSE-2.0.txt</url></license>
  </licenses>

  <modules>
    <module>api</module>
    <module>core/env</module>
    <module>core/runtime</module>
    <module>core/protocol</module>
    <module>core/service</module>
    <module>client/client</module>
    <module>client/remote</module>
    <module>client/shaded</module>
    <module>server/log</module>
    <module>server/state</module>
    <module>server/conversion</module>
    <module>server/rocks</module>
    <module>server/raft</module>
    <module>server/manager</module>
    <module>server/node</module>
    <module>server/settings</module>
    <module>server/process</module>
    <module>server/gateway</module>
    <module>testkit/emulator</module>
    <module>testkit/workload</module>
    <module>testkit/simulation</module>
    <module>examples/inbox</module>
    <module>examples/chat</module>
    <module>cli</module>
    <module>checks/marks</module>
    <module>checks/architecture</module>
  </modules>

  <properties>
    <maven.compiler.release>17</maven.compiler.release>
    <maven.compiler.parameters>true</maven.compiler.parameters>
    <project.build.sourceEncoding>UTF-8</project.build.sourceEncoding>
    <skipTests>false</skipTests>
    <!-- A module's tests run side by side in one JVM, so that they share its compiled code. Classes
         that take a minute have @Order(0), so that none of them runs on alone at the end. -->
    <tests.perCore>1</tests.perCore>
    <tests.sideBySide>true</tests.sideBySide>
  </properties>

  <dependencyManagement>
    <dependencies>
      <dependency><groupId>dev.understudy</groupId><artifactId>understudy-api</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>dev.understudy</groupId><artifactId>understudy-env</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>dev.understudy</groupId><artifactId>understudy-emulator</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>dev.understudy</groupId><artifactId>understudy-runtime</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>dev.understudy</groupId><artifactId>understudy-protocol</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>dev.understudy</groupId><artifactId>understudy-service</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>dev.understudy</groupId><artifactId>understudy-inbox</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>dev.understudy</groupId><artifactId>understudy-log</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>dev.understudy</groupId><artifactId>understudy-state</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>dev.understudy</groupId><artifactId>understudy-conversion</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>dev.understudy</groupId><artifactId>understudy-rocks</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>dev.understudy</groupId><artifactId>understudy-raft</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>dev.understudy</groupId><artifactId>understudy-manager</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>dev.understudy</groupId><artifactId>understudy-node</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>dev.understudy</groupId><artifactId>understudy-settings</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>dev.understudy</groupId><artifactId>understudy-process</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>dev.understudy</groupId><artifactId>understudy-client</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>dev.understudy</groupId><artifactId>understudy-remote-classes</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>dev.understudy</groupId><artifactId>understudy-workload</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>dev.understudy</groupId><artifactId>understudy-simulation</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>dev.understudy</groupId><artifactId>understudy-gateway</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>dev.understudy</groupId><artifactId>understudy-cli</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>dev.understudy</groupId><artifactId>understudy-marks</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>io.netty</groupId><artifactId>netty-bom</artifactId><version>4.2.22.Final</version><type>pom</type><scope>import</scope></dependency>
      <dependency><groupId>org.junit</groupId><artifactId>junit-bom</artifactId><version>6.1.3</version><type>pom</type><scope>import</scope></dependency>
      <dependency><groupId>com.fasterxml.jackson</groupId><artifactId>jackson-bom</artifactId><version>2.23.1</version><type>pom</type><scope>import</scope></dependency>
      <dependency><groupId>org.rocksdb</groupId><artifactId>rocksdbjni</artifactId><version>11.14.0</version></dependency>
      <dependency><groupId>com.github.luben</groupId><artifactId>zstd-jni</artifactId><version>1.5.7-28</version></dependency>
      <dependency><groupId>org.agrona</groupId><artifactId>agrona</artifactId><version>2.6.1</version></dependency>
      <dependency><groupId>com.tngtech.archunit</groupId><artifactId>archunit</artifactId><version>1.5.1</version></dependency>
      <dependency><groupId>info.picocli</groupId><artifactId>picocli</artifactId><version>4.7.7</version></dependency>
      <dependency><groupId>org.hdrhistogram</groupId><artifactId>HdrHistogram</artifactId><version>2.2.2</version></dependency>
      <dependency><groupId>org.ow2.asm</groupId><artifactId>asm-bom</artifactId><version>9.10.1</version><type>pom</type><scope>import</scope></dependency>
      <dependency><groupId>io.opentelemetry</groupId><artifactId>opentelemetry-bom</artifactId><version>1.66.0</version><type>pom</type><scope>import</scope></dependency>
      <dependency><groupId>org.slf4j</groupId><artifactId>slf4j-api</artifactId><version>2.0.17</version></dependency>
      <dependency><groupId>org.slf4j</groupId><artifactId>slf4j-simple</artifactId><version>2.0.17</version></dependency>
    </dependencies>
  </dependencyManagement>

  <dependencies>
    <dependency><groupId>org.jspecify</groupId><artifactId>jspecify</artifactId><version>1.0.0</version></dependency>
    <dependency><groupId>org.junit.jupiter</groupId><artifactId>junit-jupiter</artifactId><scope>test</scope></dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin><artifactId>maven-compiler-plugin</artifactId><version>3.16.0</version></plugin>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <version>3.6.1</version>
        <configuration>
          <properties>
            <configurationParameters>
              junit.jupiter.execution.parallel.enabled = ${tests.sideBySide}
              junit.jupiter.execution.parallel.mode.default = concurrent
              junit.jupiter.execution.parallel.config.executor-service = worker_thread_pool
              junit.jupiter.execution.parallel.config.dynamic.factor = ${tests.perCore}
              junit.jupiter.testclass.order.default = org.junit.jupiter.api.ClassOrderer$OrderAnnotation
            </configurationParameters>
          </properties>
        </configuration>
      </plugin>
      <plugin>
        <groupId>com.diffplug.spotless</groupId>
        <artifactId>spotless-maven-plugin</artifactId>
        <version>3.12.0</version>
        <configuration>
          <java><googleJavaFormat><version>1.28.0</version></googleJavaFormat></java>
        </configuration>
      </plugin>
    </plugins>
  </build>

  <profiles>
    <!-- mvn -Plint test-compile: lists every finding. CI also sets maven.compiler.failOnWarning. -->
    <profile>
      <id>lint</id>
      <properties>
        <!-- Off: messages hold byte arrays and are not compared, formats store enums by position,
             and TreeMap in a signature promises an order that replay relies on. -->
        <errorprone>-Xplugin:ErrorProne -XepAllErrorsAsWarnings -Xep:ArrayRecordComponent:OFF -Xep:EnumOrdinal:OFF -Xep:NonApiType:OFF -XepOpt:NullAway:OnlyNullMarked=true</errorprone>
      </properties>
      <build>
        <!-- Its own output, or classes already compiled without the checks would be skipped. -->
        <directory>${project.basedir}/target/lint</directory>
        <plugins>
          <plugin>
            <artifactId>maven-compiler-plugin</artifactId>
            <configuration>
              <showWarnings>true</showWarnings>
              <compilerArgs>
                <arg>-XDcompilePolicy=simple</arg>
                <arg>--should-stop=ifError=FLOW</arg>
                <arg>-Xmaxwarns</arg>
                <arg>1000</arg>
              </compilerArgs>
              <annotationProcessorPaths>
                <path><groupId>com.google.errorprone</groupId><artifactId>error_prone_core</artifactId><version>2.42.0</version></path>
                <path><groupId>com.uber.nullaway</groupId><artifactId>nullaway</artifactId><version>0.14.4</version></path>
              </annotationProcessorPaths>
            </configuration>
            <executions>
              <execution>
                <id>default-compile</id>
                <configuration>
                  <compilerArgs combine.children="append"><arg>${errorprone}</arg></compilerArgs>
                </configuration>
              </execution>
              <execution>
                <id>default-testCompile</id>
                <configuration>
                  <compilerArgs combine.children="append"><arg>${errorprone} -Xep:NullAway:OFF</arg></compilerArgs>
                </configuration>
              </execution>
            </executions>
          </plugin>
        </plugins>
      </build>
    </profile>

    <!-- mvn -Pquick test: leaves out the tests that wait for real time, and the long searches. -->
    <profile>
      <id>quick</id>
      <properties>
        <surefire.excludes>
          **/cli/**, **/gateway/**, **/runtime/**, **/rocks/**, **/*$*,
          **/*Fuzz*, **/Many*, **/*ScenariosTest, **/ModelTest, **/RandomFaultTest, **/ExplorationTest,
          **/OwnServiceTest, **/InboxJudgeTest, **/SaturationTest, **/LoadBalanceTest, **/LaterCallsUnderOverloadTest,
          **/SecondFaultTest, **/TwoRegionsTest, **/SealTest, **/GatewayUnderFaultsTest
        </surefire.excludes>
      </properties>
    </profile>

    <!-- mvn -Prelease package: adds source and Javadoc jars, and the archive with the launcher. -->
    <profile>
      <id>release</id>
      <modules>
        <module>cli/archive</module>
      </modules>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-resources-plugin</artifactId>
            <version>3.3.1</version>
            <executions>
              <execution>
                <id>licence</id>
                <phase>process-resources</phase>
                <goals><goal>copy-resources</goal></goals>
                <configuration>
                  <outputDirectory>${project.build.outputDirectory}/META-INF</outputDirectory>
                  <resources>
                    <resource><directory>${maven.multiModuleProjectDirectory}</directory><includes><include>LICENSE</include></includes></resource>
                  </resources>
                </configuration>
              </execution>
            </executions>
          </plugin>
          <plugin>
            <artifactId>maven-source-plugin</artifactId>
            <version>3.3.1</version>
            <configuration><outputDirectory>${project.build.directory}</outputDirectory></configuration>
            <executions><execution><goals><goal>jar-no-fork</goal></goals></execution></executions>
          </plugin>
          <plugin>
            <artifactId>maven-javadoc-plugin</artifactId>
            <version>3.11.2</version>
            <configuration>
              <doclint>none</doclint>
              <quiet>true</quiet>
              <detectOfflineLinks>false</detectOfflineLinks>
            </configuration>
            <executions><execution><goals><goal>jar</goal></goals></execution></executions>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
