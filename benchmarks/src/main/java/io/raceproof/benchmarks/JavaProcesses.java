package io.raceproof.benchmarks;

import io.raceproof.protocol.io.Directories;
import io.raceproof.protocol.io.JdkTools;
import io.raceproof.server.local.ExitGuard;
import io.raceproof.server.rpc.Polling;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/** Child JVMs and their temporary directory, which are removed on {@link #close} or on a signal. */
public final class JavaProcesses implements Closeable {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
  private static final int LOG_TAIL_CHARACTERS = 2000;

  private final Path directory;
  private final List<String> jvmOptions;
  private final Map<String, Process> processes = new ConcurrentHashMap<>();
  private final List<Closeable> cleanups = new CopyOnWriteArrayList<>();
  private final ExitGuard guard;

  public JavaProcesses(Path parentDirectory, List<String> jvmOptions) throws IOException {
    this.directory = Files.createTempDirectory(Files.createDirectories(parentDirectory), "bench-");
    this.jvmOptions = jvmOptions;
    this.guard =
        new ExitGuard(
            () -> {
              for (Closeable cleanup : cleanups) {
                cleanup.close();
              }
              processes.values().forEach(process -> process.destroyForcibly().onExit().join());
              Directories.deleteTree(directory);
            });
  }

  /** Adds an action that runs before the processes end and the directory is removed. */
  public void addCleanup(Closeable cleanup) {
    cleanups.add(cleanup);
  }

  public Path getDirectory() {
    return directory;
  }

  public Process startProcess(String name, String classPath, List<String> arguments)
      throws IOException {
    List<String> command = new ArrayList<>(List.of(JdkTools.getPath("java"), "-cp", classPath));
    command.addAll(jvmOptions);
    command.addAll(arguments);
    return startCommand(name, command);
  }

  /** Starts a script that replaces itself with a JVM. */
  public Process startCommand(String name, List<String> command) throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve(name + ".log").toFile());
    guard.runUnlessExiting(() -> processes.put(name, builder.start()));
    return Objects.requireNonNull(processes.get(name));
  }

  /**
   * Waits for {@code condition}, and fails with the log of any process that exits with an error.
   */
  public void waitUntilReady(Polling.Condition condition) throws IOException {
    boolean ready =
        Polling.waitUntil(
            START_TIMEOUT,
            () -> {
              for (Map.Entry<String, Process> entry : processes.entrySet()) {
                if (!entry.getValue().isAlive() && entry.getValue().exitValue() != 0) {
                  String log = Files.readString(directory.resolve(entry.getKey() + ".log"));
                  throw new IOException(
                      entry.getKey()
                          + " failed:\n"
                          + log.substring(Math.max(0, log.length() - LOG_TAIL_CHARACTERS)));
                }
              }
              return condition.isMet();
            });
    if (!ready) {
      throw new IOException(
          processes.keySet() + " were not ready within " + START_TIMEOUT.toSeconds() + " s");
    }
  }

  @Override
  public void close() throws IOException {
    guard.close();
  }
}
