<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>turntable</groupId>
    <artifactId>turntable</artifactId>
    <version>0.1.0-SNAPSHOT</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>adoption</artifactId>
  <description>Adopts a lake's tables, follows their sources, and takes them over</description>
  <dependencies>
    <dependency>
      <groupId>turntable</groupId>
      <artifactId>metadata</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>turntable</groupId>
      <artifactId>table</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>turntable</groupId>
      <artifactId>control-api</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>turntable</groupId>
      <artifactId>s3</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <!-- For Iceberg's REST client. -->
      <groupId>org.apache.httpcomponents.client5</groupId>
      <artifactId>httpclient5</artifactId>
      <version>5.6.4</version>
    </dependency>
    <dependency>
      <groupId>org.apache.iceberg</groupId>
      <artifactId>iceberg-api</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.iceberg</groupId>
      <artifactId>iceberg-core</artifactId>
    </dependency>
  </dependencies>
</project>
