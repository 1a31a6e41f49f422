package com.woodvale.harness;

import com.woodvale.util.Threads;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The processes of one data directory. Thread-safe; nothing starts after {@link #stopAll}.
 *
 * <p>Each process is recorded on disk with its start time, so that a later command can stop it and
 * never signals another process that has reused its id.
 */
final class ProcessGroup {
  // A JVM derives start times from the boot time, which may differ by a second between readings.
  private static final long START_TIME_TOLERANCE_MILLIS = 2000;
  private final DataDirectory directory;
  private final Map<Path, Process> processesByLogFile = new LinkedHashMap<>();
  private boolean isStopped;

  ProcessGroup(DataDirectory directory) {
    this.directory = directory;
  }

  synchronized void startProcess(String name, List<String> command, Map<String, String> environment)
      throws IOException {
    if (isStopped) {
      throw new IllegalStateException("cannot start " + name + " during shutdown");
    }
    Path logFile = Files.createDirectories(directory.getLogDirectory()).resolve(name + ".log");
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(directory.root().toFile())
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile());
    builder.environment().putAll(environment);
    Process process = builder.start();
    processesByLogFile.put(logFile, process);
    Files.writeString(
        directory.getProcessFile(),
        process.pid() + " " + getStartMillis(process.toHandle()) + " " + name + "\n",
        StandardOpenOption.CREATE,
        StandardOpenOption.APPEND);
  }

  /**
   * Starts a server with the script that the system property {@code woodvale.start-store} names.
   */
  void startStore(String store, int port, Object... arguments) throws IOException {
    Path script = Path.of(System.getProperty("woodvale.start-store", "bin/lib/start-store"));
    startProcess(
        store + "-" + port,
        Stream.concat(Stream.of(script.toAbsolutePath(), store, port), Stream.of(arguments))
            .map(Object::toString)
            .toList(),
        Map.of());
  }

  /** Throws if a process that this object started has exited. */
  synchronized void requireAllAlive() {
    processesByLogFile.forEach(
        (logFile, process) -> {
          if (!process.isAlive()) {
            throw new IllegalStateException(
                "process "
                    + process.pid()
                    + " exited with status "
                    + process.exitValue()
                    + "; see "
                    + logFile);
          }
        });
  }

  /**
   * Stops services before stores: by SIGTERM, so that agents seal their last batch, then by
   * SIGKILL.
   */
  synchronized void stopAll() throws IOException {
    isStopped = true;
    if (!Files.exists(directory.getProcessFile())) {
      return;
    }
    List<ProcessHandle> processes = new ArrayList<>();
    for (String line : Files.readAllLines(directory.getProcessFile())) {
      String[] fields = line.split(" ", 3);
      ProcessHandle.of(Long.parseLong(fields[0]))
          .filter(
              process ->
                  Math.abs(getStartMillis(process) - Long.parseLong(fields[1]))
                      <= START_TIME_TOLERANCE_MILLIS)
          .ifPresent(processes::add);
    }
    Collections.reverse(processes);
    processes.forEach(ProcessHandle::destroy);
    waitForExit(processes);
    processes.forEach(ProcessHandle::destroyForcibly);
    waitForExit(processes);
    Files.deleteIfExists(directory.getProcessFile());
  }

  private static void waitForExit(List<ProcessHandle> processes) {
    // A zombie is alive until it is reaped, but has no command.
    for (int attempt = 0;
        attempt < 200
            && processes.stream()
                .anyMatch(process -> process.isAlive() && process.info().command().isPresent());
        attempt++) {
      Threads.sleepMillis(50);
    }
  }

  private static long getStartMillis(ProcessHandle process) {
    return process.info().startInstant().orElse(Instant.EPOCH).toEpochMilli();
  }
}
