<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.landfall</groupId>
    <artifactId>landfall</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>landfall-server</artifactId>
  <description>A node: runs the protocol on replication and storage, and serves the API.</description>

  <dependencies>
    <dependency>
      <groupId>io.landfall</groupId>
      <artifactId>landfall-api</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.landfall</groupId>
      <artifactId>landfall-core</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.landfall</groupId>
      <artifactId>landfall-replication</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.landfall</groupId>
      <artifactId>landfall-storage</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.linecorp.armeria</groupId>
      <artifactId>armeria-grpc</artifactId>
    </dependency>
  </dependencies>
</project>
