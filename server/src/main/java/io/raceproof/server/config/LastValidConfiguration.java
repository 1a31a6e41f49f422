package io.raceproof.server.config;

import io.raceproof.protocol.codec.FormatException;
import io.raceproof.protocol.io.PrivateFiles;
import io.raceproof.protocol.json.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's copy of its last valid configuration, with which it restarts while the files are
 * invalid. It is only a fallback, so no failure to write or read it is an error.
 */
record LastValidConfiguration(Path dataDirectory, Path mainFile) {
  private static final Logger LOG = LoggerFactory.getLogger(LastValidConfiguration.class);
  private static final String FILE_NAME = "last-configuration.json";
  private static final int VERSION = 1;

  record Content(int version, String mainFile, ServerConfiguration configuration) {}

  void writeCopy(ServerConfiguration configuration) {
    try {
      PrivateFiles.writeFile(
          dataDirectory.resolve(FILE_NAME),
          Json.encodeValue(new Content(VERSION, mainFile.toString(), configuration)));
    } catch (IOException e) {
      LOG.warn("Cannot keep a copy of the configuration: {}", e.toString());
    }
  }

  /** Ignores the copy of another main file, so that a wrong path stays an error. */
  Optional<ServerConfiguration> readCopy() {
    try {
      return Optional.of(
              Json.decodeValue(Files.readAllBytes(dataDirectory.resolve(FILE_NAME)), Content.class))
          .filter(copy -> copy.version == VERSION && copy.mainFile.equals(mainFile.toString()))
          .map(Content::configuration);
    } catch (IOException | FormatException absentOrUnreadable) {
      return Optional.empty();
    }
  }
}
