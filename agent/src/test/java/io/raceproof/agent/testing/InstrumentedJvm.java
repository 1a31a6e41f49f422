package io.raceproof.agent.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.raceproof.emitter.LoopbackCollector;
import io.raceproof.protocol.batch.BatchHeader;
import io.raceproof.protocol.batch.UnwatchedOperation;
import io.raceproof.protocol.event.Event;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.awaitility.core.ConditionTimeoutException;
import org.awaitility.core.TerminalFailureException;

/**
 * A child JVM that runs a test application under the shaded agent, with a collector of its own. The
 * application must be outside {@code io.raceproof}, which the agent never instruments. The system
 * property {@code test.java.home} selects another JDK, and {@code test.jvm.options} adds options
 * before the agent's.
 */
public final class InstrumentedJvm implements AutoCloseable {
  public static final Path AGENT_TARGET =
      Path.of(System.getProperty("raceproof.root"), "agent", "target");
  private static final Path JAVA_HOME =
      Path.of(System.getProperty("test.java.home", System.getProperty("java.home")));
  private static final Duration TIMEOUT =
      Duration.ofSeconds(Long.getLong("test.timeout.seconds", 120));
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  private final Queue<BatchHeader> headers = new ConcurrentLinkedQueue<>();
  private final Queue<Event> events = new ConcurrentLinkedQueue<>();
  private final LoopbackCollector collector =
      new LoopbackCollector(
          batch -> {
            events.addAll(batch.decodeEvents());
            headers.add(batch.header());
          });
  private final Queue<String> outputLines = new ConcurrentLinkedQueue<>();
  private final Process process;
  private SerialGateHost gateHost;

  public enum Mode {
    RECORD,
    REPLAY
  }

  /** Starts {@code java} with the agent's options, followed by {@code javaArguments}. */
  public InstrumentedJvm(List<String> javaArguments) throws IOException {
    this(javaArguments, Map.of());
  }

  public InstrumentedJvm(List<String> javaArguments, Map<String, String> environment)
      throws IOException {
    this(JAVA_HOME, javaArguments, environment);
  }

  private InstrumentedJvm(
      Path javaHome, List<String> javaArguments, Map<String, String> environment)
      throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                javaHome.resolve("bin/java").toString(),
                "-Xmx256m",
                "-Xverify:all",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-Duser.home=" + AGENT_TARGET,
                "-javaagent:" + AGENT_TARGET.resolve("raceproof-agent.jar"),
                "-Draceproof.service=test",
                "-Draceproof.collectors=" + collector.getAddress()));
    Optional.ofNullable(System.getProperty("test.jvm.options"))
        .ifPresent(options -> command.addAll(1, List.of(options.split(" ", -1))));
    command.addAll(javaArguments);
    ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().putAll(environment);
    process = builder.start();
    new Thread(this::readOutput).start();
  }

  /** In replay mode, the events come from a {@link SerialGateHost} instead of the collector. */
  public static InstrumentedJvm start(Mode mode, List<String> javaArguments) throws IOException {
    SerialGateHost host = mode == Mode.REPLAY ? new SerialGateHost() : null;
    InstrumentedJvm jvm =
        new InstrumentedJvm(javaArguments, host == null ? Map.of() : host.getEnvironment());
    jvm.gateHost = host;
    return jvm;
  }

  /** Runs {@code mainClass} on the test class path. */
  public static InstrumentedJvm start(Class<?> mainClass, String... arguments) throws IOException {
    return start(JAVA_HOME, mainClass, arguments);
  }

  public static InstrumentedJvm start(Path javaHome, Class<?> mainClass, String... arguments)
      throws IOException {
    List<String> javaArguments =
        new ArrayList<>(List.of("-cp", System.getProperty("java.class.path"), mainClass.getName()));
    javaArguments.addAll(List.of(arguments));
    return new InstrumentedJvm(javaHome, javaArguments, Map.of());
  }

  /** Returns the tests' own JDK if it has virtual threads, or else one installed beside it. */
  public static Optional<Path> findVirtualThreadJdk() throws IOException {
    try (Stream<Path> siblings = Files.list(JAVA_HOME.resolve(".."))) {
      for (Path home : Stream.concat(Stream.of(JAVA_HOME), siblings.sorted()).toList()) {
        Path release = home.resolve("release");
        if (Files.isRegularFile(release)
            && Files.readAllLines(release).stream()
                .anyMatch(line -> line.matches("JAVA_VERSION=.(2[1-9]|[3-9]\\d).*"))) {
          return Optional.of(home);
        }
      }
    }
    return Optional.empty();
  }

  public List<Event> getEvents() {
    return gateHost == null ? List.copyOf(events) : gateHost.getEvents();
  }

  public List<BatchHeader> getBatchHeaders() {
    return List.copyOf(headers);
  }

  public List<UnwatchedOperation> getUnwatched() {
    return getBatchHeaders().stream().flatMap(header -> header.unwatched().stream()).toList();
  }

  /** Waits until the agent has told its collector or gate host of an operation that it missed. */
  public void waitForUnwatched(String description) {
    waitUntil(
        "the unwatched " + description,
        () ->
            gateHost == null
                ? getUnwatched().stream().anyMatch(each -> each.description().equals(description))
                : gateHost.getHookFailures().contains(description));
  }

  public String getOutput() {
    return String.join("\n", outputLines);
  }

  /** Returns the rest of the first output line that starts with {@code prefix}. */
  public String waitForLine(String prefix) {
    waitUntil(
        "a line that starts with " + prefix,
        () -> findLine(prefix).isPresent() || !process.isAlive());
    return findLine(prefix)
        .orElseThrow(() -> new AssertionError(getOutput()))
        .substring(prefix.length());
  }

  /** Returns all events, once they satisfy {@code condition}. */
  public List<Event> waitForEvents(Predicate<List<Event>> condition) {
    waitUntil(
        "the expected events",
        () -> {
          assertThat(getOutput()).doesNotContain("raceproof-agent: advice");
          return condition.test(getEvents());
        });
    return getEvents();
  }

  /** Returns all events, once the application has exited with status 0. */
  public List<Event> waitForExit() {
    waitUntil("the application's exit", () -> !process.isAlive());
    assertThat(process.exitValue()).as(this::getOutput).isZero();
    return getEvents();
  }

  /** Sends SIGTERM, and keeps reading the output. */
  public void requestExit() {
    process.toHandle().destroy();
  }

  public boolean isAlive() {
    return process.isAlive();
  }

  @Override
  public void close() throws IOException {
    process.destroyForcibly().onExit().join();
    collector.close();
    if (gateHost != null) {
      gateHost.close();
    }
  }

  private Optional<String> findLine(String prefix) {
    return outputLines.stream().filter(line -> line.startsWith(prefix)).findFirst();
  }

  private void waitUntil(String description, Callable<Boolean> condition) {
    // The last batch of a process that has exited may still be in transit.
    var drained =
        process
            .onExit()
            .thenRunAsync(() -> {}, CompletableFuture.delayedExecutor(5, TimeUnit.SECONDS));
    try {
      await()
          .atMost(TIMEOUT)
          .pollInterval(POLL_INTERVAL)
          .failFast("the application exited", drained::isDone)
          .until(condition);
    } catch (ConditionTimeoutException | TerminalFailureException failure) {
      throw new AssertionError(
          "failed to wait for " + description + "; output:\n" + getOutput(), failure);
    }
  }

  private void readOutput() {
    try (BufferedReader reader = process.inputReader()) {
      reader.lines().forEach(outputLines::add);
    } catch (IOException | UncheckedIOException expected) {
      // The process was killed.
    }
  }
}
