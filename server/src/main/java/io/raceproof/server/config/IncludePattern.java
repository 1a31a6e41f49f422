package io.raceproof.server.config;

import io.raceproof.protocol.config.Glob;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** One item of {@code include}: a path in which {@code *} matches any part of one name. */
record IncludePattern(YamlValue source) {
  /** Lists the matches in alphabetical order. Like a shell, {@code *} skips hidden names. */
  List<Path> listFiles() {
    Path pattern = getPattern();
    List<Path> paths = List.of(Objects.requireNonNull(pattern.getRoot()));
    for (Path name : pattern) {
      paths = paths.stream().flatMap(parent -> expandName(parent, name.toString())).toList();
    }
    return source.asText().contains("*")
        ? paths.stream().filter(path -> !Files.isDirectory(path) && Files.exists(path)).toList()
        : paths;
  }

  /** A pattern may match no file yet, but a missing directory is a mistake. */
  void requireDirectory() {
    if (!hasDirectory()) {
      throw source.createError("the directory " + getDirectory() + " does not exist");
    }
  }

  boolean hasDirectory() {
    return Files.isDirectory(getDirectory());
  }

  private Path getDirectory() {
    Path directory = Objects.requireNonNull(getPattern().getParent());
    while (directory.toString().contains("*")) {
      directory = Objects.requireNonNull(directory.getParent());
    }
    return directory;
  }

  private Path getPattern() {
    return source.file().toAbsolutePath().resolveSibling(source.asText()).normalize();
  }

  private static Stream<Path> expandName(Path parent, String name) {
    if (!name.contains("*")) {
      return Stream.of(parent.resolve(name));
    }
    Glob glob = new Glob(name);
    return Stream.of(Objects.requireNonNullElse(parent.toFile().list(), new String[0]))
        .filter(entry -> !entry.startsWith(".") && glob.matches(entry))
        .sorted()
        .map(parent::resolve);
  }
}
