<?xml version="1.0" encoding="UTF-8"?>
<!-- The jar of zstd, without the native libraries of platforms for which Netty's are not shipped. -->
<assembly xmlns="http://maven.apache.org/ASSEMBLY/2.2.0">
  <id>zstd</id>
  <formats><format>jar</format></formats>
  <includeBaseDirectory>false</includeBaseDirectory>
  <dependencySets>
    <dependencySet>
      <useProjectArtifact>false</useProjectArtifact>
      <includes><include>com.github.luben:zstd-jni</include></includes>
      <unpack>true</unpack>
      <unpackOptions>
        <includes>
          <include>com/**</include>
          <include>linux/amd64/*</include>
          <include>linux/aarch64/*</include>
        </includes>
      </unpackOptions>
    </dependencySet>
  </dependencySets>
</assembly>
