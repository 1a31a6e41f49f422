package io.raceproof.redaction;

import io.raceproof.protocol.io.StreamFiles;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.UUID;

/**
 * The redaction key of a cluster without credentials. Such a cluster is confined to one machine, so
 * its services share a random key in {@code ~/.raceproof}.
 */
final class LocalKey {
  private LocalKey() {}

  static String loadOrCreate(String fileName) {
    Path directory = Path.of(System.getProperty("user.home"), ".raceproof");
    Path file = directory.resolve(fileName);
    try {
      if (!Files.exists(file)) {
        publishKey(Files.createTempDirectory(Files.createDirectories(directory), "key"), file);
      }
      return StreamFiles.readText(file);
    } catch (IOException failure) {
      // The agent must not initialize the application's logging framework.
      System.err.println(
          "raceproof-agent: redaction tokens will differ between processes: cannot use "
              + file
              + ": "
              + failure);
      return UUID.randomUUID().toString();
    }
  }

  /** Linking is atomic and never overwrites, so concurrent processes agree on one key. */
  private static void publishKey(Path privateDirectory, Path file) throws IOException {
    Path temporaryFile = privateDirectory.resolve("key");
    try {
      try (OutputStream output = new FileOutputStream(temporaryFile.toFile())) {
        output.write(UUID.randomUUID().toString().getBytes(StandardCharsets.UTF_8));
      }
      if (temporaryFile.getFileSystem().supportedFileAttributeViews().contains("posix")) {
        Files.setPosixFilePermissions(temporaryFile, PosixFilePermissions.fromString("rw-------"));
      }
      Files.createLink(file, temporaryFile);
    } catch (FileAlreadyExistsException expected) {
      // Another process published its key first.
    } finally {
      Files.deleteIfExists(temporaryFile);
      Files.delete(privateDirectory);
    }
  }
}
