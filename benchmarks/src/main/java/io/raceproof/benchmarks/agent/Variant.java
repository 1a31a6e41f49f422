package io.raceproof.benchmarks.agent;

import io.raceproof.protocol.io.JdkTools;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import org.HdrHistogram.Histogram;

/** One instance of the service under one agent, and its measurements. */
final class Variant implements AutoCloseable {
  private static final long FLUSH_MILLIS = 300;
  private static final int CPU_COUNT = 2;
  private static final int IDLE_ROUND_COUNT = 4;
  private static final double MAX_COMPILER_SHARE = 0.01;

  private final String name;
  private final ServerProcess process;
  private final CartLoad load;
  private final List<CpuUsage> rounds = new ArrayList<>();
  private final List<Double> p99Micros = new ArrayList<>();
  private long sentRequestCount;

  /** The lists hold one value for each round. CPU usage is per request. */
  record Result(
      String name,
      List<Double> cpuMicros,
      List<Double> p99Micros,
      CpuUsage meanUsage,
      long residentMebibytes,
      long startupMillis) {}

  /** {@code argumentsForPort} returns the main class and its arguments. */
  Variant(
      String name,
      List<String> jvmOptions,
      Function<String, List<String>> argumentsForPort,
      Dependencies dependencies,
      CartLoad.Settings loadSettings)
      throws IOException, InterruptedException {
    this.name = name;
    process =
        new ServerProcess(
            port -> {
              List<String> command =
                  new ArrayList<>(
                      List.of(JdkTools.getPath("java"), "-XX:ActiveProcessorCount=" + CPU_COUNT));
              // A fixed, touched heap keeps the heap's growth out of the resident size.
              command.addAll(
                  List.of("-Xms512m", "-Xmx512m", "-XX:+AlwaysPreTouch", "-XX:+UseG1GC"));
              command.addAll(jvmOptions);
              command.addAll(
                  List.of(
                      "-Dsun.net.httpserver.nodelay=true",
                      "-cp",
                      System.getProperty("java.class.path")));
              command.addAll(argumentsForPort.apply(port));
              return command;
            });
    load = new CartLoad(dependencies, process.getPort(), loadSettings);
  }

  /**
   * Warms up at the highest rate and then at the measured one, which takes other branches. Then
   * pins the service to the CPUs that all variants share.
   */
  void warmUp(int requestCount, long intervalNanos, Duration timeout)
      throws IOException, InterruptedException, ExecutionException {
    Instant start = Instant.now();
    awaitIdleCompiler(requestCount, 0, start.plus(timeout.dividedBy(2)));
    boolean idle = awaitIdleCompiler(requestCount, intervalNanos, start.plus(timeout));
    System.err.printf(
        "bench: the JIT compiler of %s is %s after %d requests and %d s%n",
        name,
        idle ? "idle" : "still active",
        sentRequestCount,
        Duration.between(start, Instant.now()).toSeconds());
    process.pinThreads(CPU_COUNT);
  }

  void measureRound(int requestCount, long intervalNanos)
      throws IOException, InterruptedException, ExecutionException {
    CpuUsage before = process.readCpuUsage();
    Histogram latencies = sendRequests(requestCount, intervalNanos);
    Thread.sleep(FLUSH_MILLIS);
    rounds.add(process.readCpuUsage().computeMeanSince(before, requestCount));
    p99Micros.add((double) latencies.getValueAtPercentile(99));
  }

  long getSentRequestCount() {
    return sentRequestCount;
  }

  Result getResult() throws IOException {
    return new Result(
        name,
        rounds.stream().map(CpuUsage::getSteadyMicros).toList(),
        p99Micros,
        CpuUsage.computeMean(rounds),
        process.readResidentMebibytes(),
        process.getStartupTime().toMillis());
  }

  @Override
  public void close() {
    process.close();
  }

  /**
   * Sends unmeasured requests. Returns false if the compiler is still active at {@code deadline}.
   */
  private boolean awaitIdleCompiler(int requestCount, long intervalNanos, Instant deadline)
      throws IOException, InterruptedException, ExecutionException {
    int idleRoundCount = 0;
    while (idleRoundCount < IDLE_ROUND_COUNT && Instant.now().isBefore(deadline)) {
      CpuUsage before = process.readCpuUsage();
      sendRequests(requestCount, intervalNanos);
      CpuUsage usage = process.readCpuUsage().computeMeanSince(before, requestCount);
      boolean idle = usage.compilerMicros() < MAX_COMPILER_SHARE * usage.totalMicros();
      idleRoundCount = idle ? idleRoundCount + 1 : 0;
    }
    return idleRoundCount == IDLE_ROUND_COUNT;
  }

  private Histogram sendRequests(int requestCount, long intervalNanos)
      throws InterruptedException, ExecutionException {
    sentRequestCount += requestCount;
    return load.sendRequests(requestCount, intervalNanos);
  }
}
