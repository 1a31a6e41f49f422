package io.raceproof.protocol.image;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * An image in a worker's cache, with the settings of its configuration.
 *
 * @param directory stays in the cache while a process holds a shared lock on {@link #getLockFile}
 * @param defaultArguments the configuration's {@code Cmd}
 */
public record UnpackedImage(
    String digest,
    String directory,
    List<String> entrypoint,
    List<String> defaultArguments,
    Map<String, String> env,
    String workingDirectory) {
  public static final String ROOT_NAME = "root";
  public static final String LOCK_FILE_NAME = "lock";

  public Path getRoot() {
    return Path.of(directory, ROOT_NAME);
  }

  public Path getLockFile() {
    return Path.of(directory, LOCK_FILE_NAME);
  }
}
