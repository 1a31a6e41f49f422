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
  private static final int IDLE_ROUND_COUNT = 8;
  private static final int WARMUP_SPEEDUP = 4;
  private static final double MAX_COMPILER_SHARE = 0.01;

  private final Specification specification;
  private final CpuUsage startupUsage;
  private final ServerProcess process;
  private final CartLoad load;
  private final List<CpuUsage> rounds = new ArrayList<>();
  private final List<Double> p99Micros = new ArrayList<>();
  private long sentRequestCount;

  /** {@code argumentsForPort} returns the main class and its arguments. */
  record Specification(
      String name, List<String> jvmOptions, Function<String, List<String>> argumentsForPort) {}

  /**
   * The lists hold one value for each round of each process. {@code meanUsage} is per request.
   *
   * @param startupCpuMillis the CPU time until the service listens
   */
  record Result(
      String name,
      List<Double> cpuMicros,
      List<Double> p99Micros,
      CpuUsage meanUsage,
      long sentRequestCount,
      long residentMebibytes,
      long startupCpuMillis) {}

  Variant(Specification specification, Dependencies dependencies, CartLoad.Settings loadSettings)
      throws IOException, InterruptedException {
    this.specification = specification;
    process =
        new ServerProcess(
            port -> {
              List<String> command =
                  new ArrayList<>(
                      List.of(
                          JdkTools.getPath("java"),
                          "-XX:ActiveProcessorCount=" + CpuSets.SERVICE_CPU_COUNT));
              // A fixed, touched heap keeps the heap's growth out of the resident size.
              command.addAll(
                  List.of("-Xms512m", "-Xmx512m", "-XX:+AlwaysPreTouch", "-XX:+UseG1GC"));
              command.addAll(specification.jvmOptions);
              command.addAll(
                  List.of(
                      "-Dsun.net.httpserver.nodelay=true",
                      "-cp",
                      System.getProperty("java.class.path")));
              command.addAll(specification.argumentsForPort.apply(port));
              return command;
            });
    startupUsage = process.readCpuUsage();
    load = new CartLoad(dependencies, process.getPort(), loadSettings);
  }

  /** Warms up at a higher rate and then at the measured one, which takes other branches. */
  void warmUp(int requestCount, long intervalNanos, Duration timeout)
      throws IOException, InterruptedException, ExecutionException {
    Instant start = Instant.now();
    awaitIdleCompiler(
        requestCount * WARMUP_SPEEDUP,
        intervalNanos / WARMUP_SPEEDUP,
        start.plus(timeout.multipliedBy(3).dividedBy(4)));
    boolean idle = awaitIdleCompiler(requestCount, intervalNanos, start.plus(timeout));
    System.err.printf(
        "bench: the JIT compiler of %s is %s after %d requests and %d s%n",
        specification.name,
        idle ? "idle" : "still active",
        sentRequestCount,
        Duration.between(start, Instant.now()).toSeconds());
  }

  void measureRound(int requestCount, long intervalNanos)
      throws IOException, InterruptedException, ExecutionException {
    CpuUsage before = process.readCpuUsage();
    Histogram latencies = sendRequests(requestCount, intervalNanos);
    Thread.sleep(FLUSH_MILLIS);
    rounds.add(process.readCpuUsage().computeMeanSince(before, requestCount));
    p99Micros.add((double) latencies.getValueAtPercentile(99));
  }

  void discardRounds() {
    rounds.clear();
    p99Micros.clear();
    sentRequestCount = 0;
  }

  ProcessHandle getProcess() {
    return process.getHandle();
  }

  boolean hasSpecification(Specification other) {
    return specification.equals(other);
  }

  /** {@code forks} have one specification. */
  static Result combineResults(List<Variant> forks) throws IOException {
    List<CpuUsage> usages = forks.stream().flatMap(fork -> fork.rounds.stream()).toList();
    long residentMebibytes = 0;
    for (Variant fork : forks) {
      residentMebibytes += fork.process.readResidentMebibytes();
    }
    return new Result(
        forks.get(0).specification.name,
        usages.stream().map(CpuUsage::getSteadyMicros).toList(),
        forks.stream().flatMap(fork -> fork.p99Micros.stream()).toList(),
        CpuUsage.computeMean(usages),
        forks.stream().mapToLong(fork -> fork.sentRequestCount).sum(),
        residentMebibytes / forks.size(),
        Math.round(
            CpuUsage.computeMean(forks.stream().map(fork -> fork.startupUsage).toList())
                    .totalMicros()
                / 1000));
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
