package io.raceproof.agent.replay;

import io.raceproof.agent.weave.Advice.Argument;
import io.raceproof.agent.weave.Advice.Before;
import io.raceproof.protocol.gate.SideEffect;
import java.io.File;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import java.util.Set;

/**
 * Reports the files that a task writes, since no store's state shows them. The ways in which {@link
 * FileLockAdvice a lock} is attempted do not count, because contention repeats those.
 */
final class FileWriteAdvice {
  private FileWriteAdvice() {}

  @Before(type = "java.io.FileOutputStream", method = "open(", optional = true)
  static void reportStream(@Argument(0) String name) {
    reportWrite(new File(name));
  }

  @Before(type = "sun.nio.fs.UnixFileSystemProvider", method = "newByteChannel(", optional = true)
  static void reportChannel(@Argument(0) Path path, @Argument(1) Set<?> options) {
    if ((options.contains(StandardOpenOption.WRITE) || options.contains(StandardOpenOption.APPEND))
        && !options.contains(StandardOpenOption.CREATE_NEW)) {
      reportWrite(path.toFile());
    }
  }

  private static void reportWrite(File file) {
    ReplayBackend.getInstalled()
        .reportSideEffect(
            SideEffect.Kind.FILE_WRITE, Objects.toString(file.getAbsoluteFile().getParent(), "/"));
  }
}
