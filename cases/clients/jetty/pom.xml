<?xml version="1.0" encoding="UTF-8"?>
<!-- The class path for bin/lint-programs. The cases compile the service for each Jetty version. -->
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>shop</groupId>
  <artifactId>jetty-service</artifactId>
  <version>1</version>
  <dependencies>
    <dependency><groupId>org.eclipse.jetty.ee10</groupId><artifactId>jetty-ee10-servlet</artifactId><version>12.1.15</version></dependency>
  </dependencies>
</project>
