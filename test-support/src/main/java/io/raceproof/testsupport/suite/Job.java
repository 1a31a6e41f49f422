package io.raceproof.testsupport.suite;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * A process of the suite.
 *
 * @param countsFile receives the {@link TestCounts}; empty for a job that runs no tests
 */
record Job(
    String name, Cost cost, Path directory, List<String> command, Optional<Path> countsFile) {
  /** The expected duration, and the cores to reserve for it. */
  record Cost(int seconds, int coreCount) {}

  /** Returns {@code jobName} as the name of a file with {@code extension}. */
  static String toFileName(String jobName, String extension) {
    return jobName.replaceAll("[^\\w.-]", "-") + "." + extension;
  }
}
