<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.understudy</groupId>
    <artifactId>understudy-parent</artifactId>
    <version>0.1.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>understudy-remote</artifactId>
  <description>The client for applications: one jar with its own copies of its libraries, so that no version which an application picks can break it.</description>

  <dependencies>
    <!-- Optional, so that applications inherit nothing of what the jar holds. -->
    <dependency><groupId>dev.understudy</groupId><artifactId>understudy-remote-classes</artifactId><optional>true</optional></dependency>
    <!-- These two are shared with the application: its services' annotations, and its log. -->
    <dependency><groupId>dev.understudy</groupId><artifactId>understudy-api</artifactId></dependency>
    <dependency><groupId>org.slf4j</groupId><artifactId>slf4j-api</artifactId></dependency>
  </dependencies>

  <build>
    <plugins>
      <!-- Otherwise a second build would shade the first one's jar. -->
      <plugin><artifactId>maven-jar-plugin</artifactId><version>3.4.2</version><configuration><forceCreation>true</forceCreation></configuration></plugin>
      <plugin>
        <artifactId>maven-shade-plugin</artifactId>
        <version>3.6.2</version>
        <executions><execution><goals><goal>shade</goal></goals></execution></executions>
        <configuration>
          <createDependencyReducedPom>false</createDependencyReducedPom>
          <artifactSet>
            <excludes>
              <exclude>dev.understudy:understudy-api</exclude>
              <exclude>org.slf4j:*</exclude>
              <exclude>org.jspecify:*</exclude>
            </excludes>
          </artifactSet>
          <filters>
            <filter>
              <artifact>*:*</artifact>
              <excludes>
                <exclude>**/module-info.class</exclude>
                <exclude>META-INF/INDEX.LIST</exclude>
                <exclude>META-INF/io.netty.versions.properties</exclude>
                <exclude>META-INF/maven/**</exclude>
                <exclude>META-INF/native-image/**</exclude>
                <exclude>META-INF/services/**</exclude>
                <exclude>META-INF/versions/**</exclude>
              </excludes>
            </filter>
          </filters>
          <relocations>
            <relocation><pattern>io.netty</pattern><shadedPattern>dev.understudy.shaded.io.netty</shadedPattern></relocation>
            <relocation><pattern>com.fasterxml</pattern><shadedPattern>dev.understudy.shaded.com.fasterxml</shadedPattern></relocation>
            <relocation><pattern>org.agrona</pattern><shadedPattern>dev.understudy.shaded.org.agrona</shadedPattern></relocation>
            <relocation><pattern>org.objectweb</pattern><shadedPattern>dev.understudy.shaded.org.objectweb</shadedPattern></relocation>
            <!-- Netty looks for its native libraries under its package's prefix. -->
            <relocation>
              <pattern>META-INF/native/libnetty</pattern>
              <shadedPattern>META-INF/native/libdev_understudy_shaded_netty</shadedPattern>
              <rawString>true</rawString>
            </relocation>
          </relocations>
          <transformers>
            <transformer implementation="org.apache.maven.plugins.shade.resource.AppendingTransformer"><resource>META-INF/NOTICE</resource></transformer>
          </transformers>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
