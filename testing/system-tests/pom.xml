<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>turntable</groupId>
    <artifactId>turntable</artifactId>
    <version>0.1.0-SNAPSHOT</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>system-tests</artifactId>
  <description>Tests of whole clusters through real clients</description>
  <properties>
    <!-- Where the tests that tolerate pauses keep their clusters. -->
    <test.scratch>${java.io.tmpdir}</test.scratch>
    <!-- One test class at a time for every six cores, since each starts whole clusters. -->
    <forkCount>0.16C</forkCount>
    <!-- A JUnit tag expression that narrows the run. -->
    <test.tags>any() | none()</test.tags>
  </properties>
  <dependencies>
    <dependency>
      <groupId>turntable</groupId>
      <artifactId>demo</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>turntable</groupId>
      <artifactId>catalog</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.trino.tpch</groupId>
      <artifactId>tpch</artifactId>
      <version>1.4</version>
    </dependency>
    <dependency>
      <groupId>com.zaxxer</groupId>
      <artifactId>HikariCP</artifactId>
      <version>7.1.0</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <executions>
          <execution>
            <id>default-test</id>
            <configuration>
              <groups>!tolerant &amp; (${test.tags})</groups>
            </configuration>
          </execution>
          <execution>
            <!-- Time limits belong to a process, so these tests get processes of their own. -->
            <id>tolerant</id>
            <goals>
              <goal>test</goal>
            </goals>
            <configuration>
              <groups>tolerant &amp; (${test.tags})</groups>
              <!-- They run most of the code a few times each. The optimising compiler would double their processor time. -->
              <argLine>${test.options} -XX:TieredStopAtLevel=1 -XX:ReservedCodeCacheSize=240m -Djava.io.tmpdir=${test.scratch}</argLine>
              <systemPropertyVariables>
                <turntable.toleratedPauseSeconds>5</turntable.toleratedPauseSeconds>
              </systemPropertyVariables>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
  <profiles>
    <profile>
      <!-- Real Spark, which a node loads from the folder that spark-pack's package phase fills. -->
      <id>spark</id>
      <properties>
        <test.options>${spark.test.options}</test.options>
      </properties>
      <dependencies>
        <dependency>
          <groupId>turntable</groupId>
          <artifactId>spark-pack</artifactId>
          <version>${project.version}</version>
          <type>pom</type>
          <scope>test</scope>
          <exclusions>
            <exclusion>
              <groupId>*</groupId>
              <artifactId>*</artifactId>
            </exclusion>
          </exclusions>
        </dependency>
      </dependencies>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-surefire-plugin</artifactId>
            <configuration>
              <systemPropertyVariables>
                <turntable.engines>${project.basedir}/../../spark/spark-pack/target/engines</turntable.engines>
              </systemPropertyVariables>
            </configuration>
          </plugin>
        </plugins>
      </build>
    </profile>
    <profile>
      <!-- The scripts are a 110 MB download, so only a run that asks for them gets them. -->
      <id>sqllogictest</id>
      <activation>
        <property>
          <name>sqllogictest</name>
        </property>
      </activation>
      <dependencies>
        <dependency>
          <groupId>net.hydromatic</groupId>
          <artifactId>sql-logic-test</artifactId>
          <version>0.3</version>
          <scope>test</scope>
          <exclusions>
            <exclusion>
              <groupId>*</groupId>
              <artifactId>*</artifactId>
            </exclusion>
          </exclusions>
        </dependency>
      </dependencies>
    </profile>
  </profiles>
</project>
