<?xml version="1.0" encoding="UTF-8"?>
<!-- The Kafka broker that the sink is tested against. It is no module, so that its libraries meet none of ours.
     `mvn -f testing/kafka` puts it in target/kafka. -->
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>io.landfall</groupId>
  <artifactId>landfall-test-kafka</artifactId>
  <version>0</version>
  <packaging>pom</packaging>

  <dependencies>
    <dependency>
      <groupId>org.apache.kafka</groupId>
      <artifactId>kafka_2.13</artifactId>
      <version>4.3.2</version>
    </dependency>
  </dependencies>

  <build>
    <defaultGoal>dependency:copy-dependencies</defaultGoal>
    <plugins>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <version>3.8.1</version>
        <configuration>
          <outputDirectory>${project.basedir}/../../target/kafka</outputDirectory>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
