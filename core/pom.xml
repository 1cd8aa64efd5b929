<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.treeplan</groupId>
    <artifactId>treeplan</artifactId>
    <version>0.2.0-dev</version>
  </parent>
  <artifactId>treeplan-core</artifactId>
</project>
