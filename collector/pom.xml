<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
         xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.raceproof</groupId>
    <artifactId>raceproof-parent</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>raceproof-collector</artifactId>
  <description>Ingestion, replicated log, shuffle, shard runtime and trace lookup.</description>

  <dependencies>
    <dependency>
      <groupId>io.raceproof</groupId>
      <artifactId>raceproof-analysis</artifactId>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-handler</artifactId>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-tcnative-boringssl-static</artifactId>
      <scope>runtime</scope>
    </dependency>
    <dependency>
      <groupId>org.agrona</groupId>
      <artifactId>agrona</artifactId>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-api</artifactId>
    </dependency>
    <dependency>
      <groupId>io.raceproof</groupId>
      <artifactId>raceproof-controller</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.raceproof</groupId>
      <artifactId>raceproof-emitter</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.raceproof</groupId>
      <artifactId>raceproof-test-support</artifactId>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-simple</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
