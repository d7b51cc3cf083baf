<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.lantern</groupId>
    <artifactId>lantern</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>lantern-sandbox</artifactId>
  <description>Local cluster, link proxy, edge, acquirer simulators, load generator and history checker</description>

  <dependencies>
    <dependency>
      <groupId>dev.lantern</groupId>
      <artifactId>lantern-common</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.lantern</groupId>
      <artifactId>lantern-acquirer</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-pkitesting</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
