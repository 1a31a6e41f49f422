package io.raceproof.stores.sql.server;

import static java.util.Objects.requireNonNullElse;

import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.io.ProcessTrees;
import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A database server's process and its private directory. */
public final class ServerProcess implements Closeable {
  private static final Duration STARTUP_TIMEOUT = Duration.ofSeconds(90);
  private static final int NOBODY_ID = 65534;
  private final Path directory;
  private final List<String> commandPrefix;
  private @Nullable Process process;

  /**
   * PostgreSQL refuses user 0, so that user runs servers as nobody, in a directory that nobody can
   * reach.
   */
  ServerProcess(Path parentDirectory) throws IOException {
    if (Files.getAttribute(Path.of("/proc/self"), "unix:uid").equals(0)) {
      directory =
          Files.setAttribute(Files.createTempDirectory("raceproof-sql"), "unix:uid", NOBODY_ID);
      commandPrefix =
          List.of("setpriv", "--reuid=" + NOBODY_ID, "--regid=" + NOBODY_ID, "--clear-groups");
    } else {
      directory = Files.createTempDirectory(parentDirectory, "sql").toAbsolutePath();
      commandPrefix = List.of();
    }
  }

  /** Searches PATH, then the directories in which Debian installs servers. */
  public static Optional<Path> findProgram(String name) {
    File[] versions = requireNonNullElse(new File("/usr/lib/postgresql").listFiles(), new File[0]);
    return Stream.concat(
            Pattern.compile(File.pathSeparator)
                .splitAsStream(System.getenv().getOrDefault("PATH", "") + ":/usr/sbin")
                .map(Path::of),
            Stream.of(versions)
                .sorted(Comparator.reverseOrder())
                .map(version -> version.toPath().resolve("bin")))
        .map(directory -> directory.resolve(name).toAbsolutePath())
        .filter(Files::isExecutable)
        .findFirst();
  }

  static Path requireProgram(String... alternatives) {
    return Stream.of(alternatives)
        .flatMap(name -> findProgram(name).stream())
        .findFirst()
        .orElseThrow(
            () ->
                new SandboxException(
                    alternatives[0] + " is not on the sandbox's PATH",
                    "install " + alternatives[0] + " on the sandbox nodes"));
  }

  String getTemporaryDirectory() {
    return directory.toString();
  }

  String getDataDirectory() {
    return directory.resolve("data").toString();
  }

  /** Runs the program that creates the data directory. */
  void initializeData(List<String> command) throws IOException {
    if (launchProgram(command).onExit().join().exitValue() != 0) {
      throw new IOException(command.get(0) + " failed: " + readLog());
    }
  }

  /** Starts the server and returns the first connection that it accepts. */
  Connection startServer(List<String> command, SqlServer server, String database)
      throws IOException {
    Process started = launchProgram(command);
    process = started;
    long deadline = System.nanoTime() + STARTUP_TIMEOUT.toNanos();
    while (true) {
      try {
        return server.openConnection(database);
      } catch (SQLException e) {
        if (!started.isAlive() || System.nanoTime() - deadline > 0) {
          throw new IOException(command.get(0) + " did not start: " + readLog(), e);
        }
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
      }
    }
  }

  static String runClient(List<String> command, Path input) throws IOException {
    Process client =
        new ProcessBuilder(command)
            .redirectInput(input.toFile())
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start();
    String errors = new String(client.getErrorStream().readAllBytes(), StandardCharsets.UTF_8);
    client.onExit().join();
    return errors;
  }

  boolean hasExited() {
    return process != null && !process.isAlive();
  }

  @Override
  public void close() throws IOException {
    if (process != null) {
      ProcessTrees.killTree(process);
    }
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.deleteIfExists(path);
      }
    }
  }

  private Process launchProgram(List<String> command) throws IOException {
    return new ProcessBuilder(Stream.concat(commandPrefix.stream(), command.stream()).toList())
        .directory(directory.toFile())
        .redirectErrorStream(true)
        .redirectOutput(directory.resolve("log").toFile())
        .start();
  }

  private String readLog() throws IOException {
    return Files.readString(directory.resolve("log"));
  }
}
