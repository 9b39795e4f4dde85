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
    <!-- One test class at a time for every six cores, since each starts whole clusters. -->
    <forkCount>0.16C</forkCount>
    <!-- A JUnit tag expression that narrows the run. -->
    <test.tags>any() | none()</test.tags>
    <!-- Puts a JVM on the simulation's clock. -->
    <agent>${project.build.directory}/${project.build.finalName}-agent.jar</agent>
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
      <groupId>turntable</groupId>
      <artifactId>lake</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.junit.platform</groupId>
      <artifactId>junit-platform-launcher</artifactId>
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
              <groups>!tolerant &amp; !virtual &amp; (${test.tags})</groups>
              <systemPropertyVariables>
                <simulation.agent>${agent}</simulation.agent>
              </systemPropertyVariables>
            </configuration>
          </execution>
          <execution>
            <!-- Time limits belong to a process, so these tests get processes of their own. -->
            <id>tolerant</id>
            <goals>
              <goal>test</goal>
            </goals>
            <configuration>
              <groups>tolerant &amp; !virtual &amp; (${test.tags})</groups>
              <systemPropertyVariables>
                <turntable.toleratedPauseSeconds>5</turntable.toleratedPauseSeconds>
              </systemPropertyVariables>
            </configuration>
          </execution>
          <execution>
            <id>virtual</id>
            <goals>
              <goal>test</goal>
            </goals>
            <configuration>
              <groups>virtual &amp; (${test.tags})</groups>
              <!-- So that a class runs the same way alone as after others. -->
              <reuseForks>false</reuseForks>
              <!-- Identity hash codes order hash tables, and so must be the same in each run. -->
              <argLine>-javaagent:${agent}=nodes -Xbootclasspath/a:${agent} -XX:ActiveProcessorCount=1 -XX:TieredStopAtLevel=1
                -XX:+UnlockExperimentalVMOptions -XX:hashCode=2 -Djdk.trackAllThreads=false
                --enable-native-access=ALL-UNNAMED --add-opens=java.base/java.lang=ALL-UNNAMED -Xmx3g -Xss16m ${test.options}</argLine>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <version>3.5.1</version>
        <executions>
          <execution>
            <id>agent</id>
            <phase>process-test-classes</phase>
            <goals>
              <goal>test-jar</goal>
            </goals>
            <configuration>
              <classifier>agent</classifier>
              <includes>
                <include>**/simulation/Hooks*</include>
              </includes>
              <archive>
                <manifestEntries>
                  <Premain-Class>turntable.system.simulation.Agent</Premain-Class>
                  <Can-Retransform-Classes>true</Can-Retransform-Classes>
                </manifestEntries>
              </archive>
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
              <argLine>${spark.test.options}</argLine>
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
