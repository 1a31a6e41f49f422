package io.raceproof.sandbox.archive;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a JVM compares before it accepts a class data sharing archive. Services that run the same
 * jars have equal builds.
 *
 * @param modificationHash changes when a jar of {@code classPath} does
 */
public record Build(
    String javaExecutable,
    String agentJar,
    String workingDirectory,
    String classPath,
    long modificationHash) {
  public static Build of(
      String javaExecutable, String agentJar, String workingDirectory, String classPath) {
    List<Long> times =
        new Build(javaExecutable, agentJar, workingDirectory, classPath, 0)
            .listClassPath().stream().map(path -> path.toFile().lastModified()).toList();
    return new Build(javaExecutable, agentJar, workingDirectory, classPath, times.hashCode());
  }

  /** A JVM archives classes only from jars. */
  public boolean canBeArchived() {
    return listClassPath().stream().noneMatch(Files::isDirectory);
  }

  List<Path> listClassPath() {
    return Stream.of(classPath.split(File.pathSeparator, -1))
        .map(Path.of(workingDirectory)::resolve)
        .toList();
  }
}
