package io.raceproof.protocol.config;

import io.raceproof.protocol.image.ImageEntry;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How a sandbox starts one service.
 *
 * @param command with an {@code image}, it may be empty
 * @param workingDirectory absolute, and outside any image; defaults to the directory of the
 *     configuration file
 * @param port the port on which the service listens; null if it has none or several
 * @param credentials for each lower-case header name, the value that replaces its redacted one
 * @param databases for each glob over database names, the SQL script or directory of scripts that
 *     creates its schema, relative to {@code workingDirectory}
 * @param otherBuilds the entries of the service's other builds that production may run
 */
public record ServiceEntry(
    List<String> command,
    Map<String, String> env,
    String workingDirectory,
    @Nullable Integer port,
    @Nullable String owner,
    Duration startupTimeout,
    Map<String, String> credentials,
    Map<String, String> databases,
    @Nullable ImageEntry image,
    List<ServiceEntry> otherBuilds) {
  public ServiceEntry(
      List<String> command,
      Map<String, String> env,
      String workingDirectory,
      @Nullable Integer port,
      @Nullable String owner,
      Duration startupTimeout,
      Map<String, String> credentials,
      Map<String, String> databases) {
    this(
        command,
        env,
        workingDirectory,
        port,
        owner,
        startupTimeout,
        credentials,
        databases,
        null,
        List.of());
  }

  public ServiceEntry(
      List<String> command,
      Map<String, String> env,
      String workingDirectory,
      @Nullable Integer port,
      @Nullable String owner,
      Duration startupTimeout,
      Map<String, String> credentials) {
    this(command, env, workingDirectory, port, owner, startupTimeout, credentials, Map.of());
  }

  public ServiceEntry withSettings(
      List<String> newCommand, Map<String, String> newEnv, @Nullable Integer newPort) {
    return new ServiceEntry(
        newCommand,
        newEnv,
        workingDirectory,
        newPort,
        owner,
        startupTimeout,
        credentials,
        databases,
        image,
        otherBuilds);
  }

  public ServiceEntry withImage(ImageEntry replacement) {
    return new ServiceEntry(
        command,
        env,
        workingDirectory,
        port,
        owner,
        startupTimeout,
        credentials,
        databases,
        replacement,
        otherBuilds);
  }

  public ServiceEntry withOtherBuilds(List<ServiceEntry> builds) {
    return new ServiceEntry(
        command,
        env,
        workingDirectory,
        port,
        owner,
        startupTimeout,
        credentials,
        databases,
        image,
        builds);
  }

  /** Returns the text of each file that the entry adds to its image, by path. */
  public Map<String, String> listFiles() {
    return image == null ? Map.of() : image.files();
  }

  /** Returns this entry, then its {@code otherBuilds}. */
  public List<ServiceEntry> listBuilds() {
    return Stream.concat(Stream.of(this), otherBuilds.stream()).toList();
  }
}
