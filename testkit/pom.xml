<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.lantern</groupId>
    <artifactId>lantern</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>lantern-testkit</artifactId>
  <description>Seeded clock and network for deterministic tests</description>

  <dependencies>
    <dependency>
      <groupId>dev.lantern</groupId>
      <artifactId>lantern-common</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
