<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.lantern</groupId>
    <artifactId>lantern</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>lantern-store</artifactId>
  <description>The store and log-replica processes</description>

  <dependencies>
    <dependency>
      <groupId>dev.lantern</groupId>
      <artifactId>lantern-payments</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.rocksdb</groupId>
      <artifactId>rocksdbjni</artifactId>
      <classifier>linux64</classifier>
    </dependency>
    <dependency>
      <groupId>dev.lantern</groupId>
      <artifactId>lantern-testkit</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <profiles>
    <!-- UnreadableSectorTest needs a library that fails reads, and is skipped without a compiler. -->
    <profile>
      <id>unreadable-sector</id>
      <activation>
        <file>
          <exists>/usr/bin/cc</exists>
        </file>
      </activation>
      <properties>
        <sector.library>${project.build.directory}/unreadable_sector.so</sector.library>
      </properties>
      <build>
        <plugins>
          <plugin>
            <groupId>org.codehaus.mojo</groupId>
            <artifactId>exec-maven-plugin</artifactId>
            <version>3.6.4</version>
            <executions>
              <execution>
                <phase>process-test-classes</phase>
                <goals>
                  <goal>exec</goal>
                </goals>
                <configuration>
                  <executable>cc</executable>
                  <commandlineArgs>-shared -fPIC -O2 -o "${sector.library}" src/test/c/unreadable_sector.c -ldl</commandlineArgs>
                </configuration>
              </execution>
            </executions>
          </plugin>
          <plugin>
            <artifactId>maven-surefire-plugin</artifactId>
            <configuration>
              <environmentVariables>
                <LD_PRELOAD>${sector.library}</LD_PRELOAD>
              </environmentVariables>
            </configuration>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
