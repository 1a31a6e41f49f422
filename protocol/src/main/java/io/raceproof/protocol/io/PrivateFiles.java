package io.raceproof.protocol.io;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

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

  /** Creates {@code directory} if needed, and closes it, with all its content, to other users. */
  public static Path createDirectory(Path directory) throws IOException {
    Files.createDirectories(directory);
    var ownerOnly = PosixFilePermissions.fromString("rwx------");
    // A read-only file system refuses even a change that has no effect.
    return Files.getPosixFilePermissions(directory).equals(ownerOnly)
        ? directory
        : Files.setPosixFilePermissions(directory, ownerOnly);
  }

  /** Opens {@code file}, which gets mode 0600 if {@code options} create it. */
  public static FileChannel openChannel(Path file, OpenOption... options) throws IOException {
    return FileChannel.open(
        file,
        Set.of(options),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
  }
}
