package io.raceproof.agent.replay;

import io.raceproof.agent.weave.Advice.Argument;
import io.raceproof.agent.weave.Advice.Before;
import io.raceproof.agent.weave.Advice.Field;
import io.raceproof.agent.weave.Advice.This;
import io.raceproof.protocol.gate.SideEffect;
import java.io.File;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reports the files by which a task may exclude another process. A sandbox's processes share their
 * files, and production's may not.
 */
final class FileLockAdvice {
  private FileLockAdvice() {}

  @Before(type = "java.io.File", method = "createNewFile(")
  static void reportCreation(@This File file) {
    reportLock(file.getAbsolutePath());
  }

  @Before(
      type = "sun.nio.fs.UnixFileSystemProvider",
      method = {"newByteChannel(", "newFileChannel("},
      optional = true)
  static void reportExclusiveOpen(@Argument(0) Path path, @Argument(1) Set<?> options) {
    if (options.contains(StandardOpenOption.CREATE_NEW)) {
      reportLock(path.toAbsolutePath().toString());
    }
  }

  @Before(
      type = "sun.nio.ch.FileChannelImpl",
      method = {"lock(", "tryLock("},
      optional = true)
  static void reportChannelLock(@Field("path") @Nullable String path) {
    if (path != null) {
      reportLock(path);
    }
  }

  private static void reportLock(String path) {
    ReplayBackend.getInstalled().reportSideEffect(SideEffect.Kind.FILE_LOCK, path);
  }
}
