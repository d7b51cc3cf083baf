<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.lantern</groupId>
    <artifactId>lantern</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>lantern-payments</artifactId>
  <description>Payment, resolution, ledger and settlement state machines</description>

  <properties>
    <test.parallel>true</test.parallel>
  </properties>

  <dependencies>
    <dependency>
      <groupId>dev.lantern</groupId>
      <artifactId>lantern-replication</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.lantern</groupId>
      <artifactId>lantern-testkit</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
