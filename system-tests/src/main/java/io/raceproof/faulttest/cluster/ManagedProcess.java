package io.raceproof.faulttest.cluster;

import io.raceproof.server.rpc.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A process that the test starts, signals and restarts. Its output goes to {@code ID.log}. Confined
 * to the thread that injects faults, except that any thread may pause and resume it.
 */
public abstract class ManagedProcess {
  /** Kubernetes' default time between SIGTERM and SIGKILL. */
  public static final Duration TERMINATION_TIMEOUT = Duration.ofSeconds(30);

  private final String id;
  private final Path logFile;
  private final HostClock clock;
  private @Nullable Process process;

  protected ManagedProcess(String id, Path directory) {
    this.id = id;
    logFile = directory.resolve(id + ".log");
    clock = new HostClock(directory.resolve(id + ".clock"));
  }

  /** Called before each start. */
  protected abstract ProcessBuilder prepareProcess() throws IOException;

  public String getId() {
    return id;
  }

  public HostClock getClock() {
    return clock;
  }

  public boolean isRunning() {
    return process != null && process.isAlive();
  }

  public void startIfStopped() throws IOException {
    if (!isRunning()) {
      ProcessBuilder builder = prepareProcess();
      builder.environment().putAll(clock.buildEnvironment());
      process = Commands.startProcess(builder, logFile);
    }
  }

  public synchronized void killProcess() {
    if (process != null) {
      Commands.killProcess(process);
    }
  }

  /** Sends SIGTERM, and returns once the process is gone. */
  public void terminateProcess() throws IOException {
    sendSignal("TERM");
    resumeProcess();
    Polling.waitUntil(TERMINATION_TIMEOUT, () -> !isRunning());
    killProcess();
  }

  /** Sends SIGSTOP, and lets the system calls in progress end. */
  public void pauseProcess() throws IOException {
    sendSignal("STOP");
    Polling.sleepMillis(50);
  }

  public void resumeProcess() throws IOException {
    sendSignal("CONT");
  }

  /** Returns the resident memory, or 0 if the process is not running. */
  public long readResidentBytes() throws IOException {
    return !isRunning()
        ? 0
        : Files.readAllLines(Path.of("/proc/" + getPid() + "/status")).stream()
            .filter(line -> line.startsWith("VmRSS:"))
            .mapToLong(line -> 1024 * Long.parseLong(line.replaceAll("\\D", "")))
            .sum();
  }

  private synchronized void sendSignal(String name) throws IOException {
    if (isRunning()) {
      Commands.runProgram("sh", "-c", "kill -s \"$0\" \"$1\"", name, getPid());
    }
  }

  private long getPid() {
    return Objects.requireNonNull(process).pid();
  }
}
