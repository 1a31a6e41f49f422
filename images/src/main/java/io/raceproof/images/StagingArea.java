package io.raceproof.images;

import io.raceproof.protocol.io.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The unfinished directories of a cache that several processes may share. Each name starts with its
 * writer's process id, and a random id, because a container's restart repeats the former.
 */
record StagingArea(Path directory, Clock clock) {
  /** Applies if the process id is unknown, or may have been reused. */
  private static final Duration MAX_AGE = Duration.ofHours(1);

  private static final long PROCESS_ID = ProcessHandle.current().pid();
  private static final String OWN_PREFIX = PROCESS_ID + "_" + UUID.randomUUID() + "_";
  private static final Pattern WRITER_ID = Pattern.compile("(\\d{1,18})_");

  Path createDirectory() throws IOException {
    return Files.createTempDirectory(directory, OWN_PREFIX);
  }

  void deleteAbandoned() throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      for (Path staging : paths.filter(this::isAbandoned).toList()) {
        Directories.deleteTree(staging);
      }
    }
  }

  private boolean isAbandoned(Path staging) {
    String name = String.valueOf(staging.getFileName());
    Matcher writer = WRITER_ID.matcher(name);
    return !name.startsWith(OWN_PREFIX)
        && ((writer.lookingAt() && hasEnded(Long.parseLong(writer.group(1))))
            || staging.toFile().lastModified() < clock.instant().minus(MAX_AGE).toEpochMilli());
  }

  private static boolean hasEnded(long processId) {
    return processId == PROCESS_ID || ProcessHandle.of(processId).isEmpty();
  }
}
