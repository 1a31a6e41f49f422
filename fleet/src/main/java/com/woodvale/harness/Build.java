package com.woodvale.harness;

import java.nio.file.Path;

/** A build of the services. The system property {@code woodvale.jars} names the jars' directory. */
public enum Build {
  BUGGY(""),
  FIXED("-fixed");

  final String fileSuffix;

  Build(String fileSuffix) {
    this.fileSuffix = fileSuffix;
  }

  Path getJarFile() {
    return Path.of(
            System.getProperty("woodvale.jars", "fleet/target"),
            "raceproof-fleet" + fileSuffix + ".jar")
        .toAbsolutePath();
  }
}
