package io.raceproof.protocol.config;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How a sandbox starts one service.
 *
 * @param workingDirectory absolute; defaults to the directory of the configuration file
 * @param port the port on which the service listens; null if it has none or several
 * @param credentials for each lower-case header name, the value that replaces its redacted one
 * @param databases for each glob over database names, the SQL script or directory of scripts that
 *     creates its schema, relative to {@code workingDirectory}
 */
public record ServiceEntry(
    List<String> command,
    Map<String, String> env,
    String workingDirectory,
    @Nullable Integer port,
    @Nullable String owner,
    Duration startupTimeout,
    Map<String, String> credentials,
    Map<String, String> databases) {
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
}
