<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.landfall</groupId>
    <artifactId>landfall</artifactId>
    <version>0.3.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>landfall-undo</artifactId>
  <description>Reverses transactions that have landed.</description>

  <dependencies>
    <dependency>
      <groupId>io.landfall</groupId>
      <artifactId>landfall-api</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
