package io.raceproof.protocol.io;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** Writes files that only their owner may read. */
public final class PrivateFiles {
  private PrivateFiles() {}

  /** Replaces {@code file} atomically, creating its directory if needed. */
  public static void writeFile(Path file, byte[] content) throws IOException {
    Path directory = Files.createDirectories(requireNonNull(file.toAbsolutePath().getParent()));
    // A temporary file is created with mode 0600.
    Path temporary = Files.write(Files.createTempFile(directory, ".", ".tmp"), content);
    Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
  }
}
