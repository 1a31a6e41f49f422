package io.raceproof.agent.redact;

import io.raceproof.agent.util.AgentLog;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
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
        publishKey(Files.createTempFile(Files.createDirectories(directory), "key", null), file);
      }
      return Files.readString(file);
    } catch (IOException failure) {
      AgentLog.logWarning(
          "redaction tokens will differ between processes: cannot use " + file + ": " + failure);
      return UUID.randomUUID().toString();
    }
  }

  /** Linking is atomic and never overwrites, so concurrent processes agree on one key. */
  private static void publishKey(Path temporaryFile, Path file) throws IOException {
    try {
      Files.createLink(file, Files.writeString(temporaryFile, UUID.randomUUID().toString()));
    } catch (FileAlreadyExistsException expected) {
      // Another process published its key first.
    } finally {
      Files.delete(temporaryFile);
    }
  }
}
