package io.raceproof.server.local;

import io.raceproof.server.node.Node;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Finds this user's running nodes by the lock file that each keeps open. */
final class RunningNodes {
  private RunningNodes() {}

  static List<Path> listDataDirectories() {
    return ProcessHandle.allProcesses()
        .map(process -> new File("/proc/" + process.pid() + "/fd").listFiles())
        .filter(Objects::nonNull)
        .flatMap(Stream::of)
        .flatMap(RunningNodes::streamTarget)
        .filter(file -> file.endsWith(Node.LOCK_FILE_NAME))
        .map(Path::getParent)
        .distinct()
        .toList();
  }

  private static Stream<Path> streamTarget(File descriptor) {
    try {
      return Stream.of(Files.readSymbolicLink(descriptor.toPath()));
    } catch (IOException closedOrForeign) {
      return Stream.empty();
    }
  }
}
