<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>turntable</groupId>
    <artifactId>turntable</artifactId>
    <version>0.1.0-SNAPSHOT</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>engine</artifactId>
  <description>An engine node: plan cache, reads and the writer</description>
  <dependencies>
    <dependency>
      <groupId>turntable</groupId>
      <artifactId>engine-api</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>turntable</groupId>
      <artifactId>dialect-b</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>turntable</groupId>
      <artifactId>rewrite</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>turntable</groupId>
      <artifactId>table</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
