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
  <artifactId>raceproof-protocol</artifactId>
  <description>Event model, clocks, messages between roles and stored formats.</description>

  <properties>
    <string.concat>inline</string.concat>
  </properties>

  <dependencies>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.datatype</groupId>
      <artifactId>jackson-datatype-jsr310</artifactId>
    </dependency>
    <dependency>
      <groupId>com.github.luben</groupId>
      <artifactId>zstd-jni</artifactId>
    </dependency>
    <dependency>
      <groupId>io.raceproof</groupId>
      <artifactId>raceproof-test-support</artifactId>
    </dependency>
  </dependencies>
</project>
