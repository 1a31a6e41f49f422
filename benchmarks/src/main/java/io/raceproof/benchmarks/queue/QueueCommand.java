package io.raceproof.benchmarks.queue;

import io.raceproof.benchmarks.BenchOptions;
import io.raceproof.benchmarks.sandbox.ProcessCpu;
import io.raceproof.protocol.cluster.CandidateSink;
import io.raceproof.protocol.status.ReplayQueueStatus;
import io.raceproof.protocol.witness.Anomaly;
import io.raceproof.server.rpc.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Fills the replay queue of three controllers, drains it, and kills their leader meanwhile. */
@Command(
    name = "queue",
    description =
        "Measures verdicts per second, status and failover with a long replay queue and stand-in slots.")
public final class QueueCommand implements Callable<Integer> {
  private static final int SUBMITTER_COUNT = 64;
  private static final int WARM_UP_SECONDS = 40;
  private static final long PROBE_INTERVAL_MILLIS = 1000;
  private static final Duration LEASE_TIMEOUT = Duration.ofMinutes(1);

  @Mixin BenchOptions options = new BenchOptions();

  @Option(
      names = "--classes",
      description = "Classes that are queued before the first lease (default: ${DEFAULT-VALUE}).")
  int classCount = 200_000;

  @Option(names = "--slots", description = "Stand-in slots (default: ${DEFAULT-VALUE}).")
  int slotCount = 1000;

  @Option(
      names = "--replay-millis",
      description = "Duration of each replay (default: ${DEFAULT-VALUE}).")
  int replayMillis = 600;

  @Option(
      names = "--seconds",
      description = "Duration of the measurement (default: ${DEFAULT-VALUE}).")
  int measuredSeconds = 20;

  @Option(names = "--base-port", description = "The first of 3 ports (default: ${DEFAULT-VALUE}).")
  int basePort = 7700;

  @Option(
      names = "--product",
      paramLabel = "DIR",
      description = "Measure the controllers of another checkout.")
  Path productRoot = Path.of(System.getProperty("raceproof.root", "."));

  /**
   * @param waitingAtEnd the queue's length at the end of the measurement
   * @param failoverMillis from the leader's death until a job that was submitted then is leased
   * @param lostCount the jobs and acknowledged verdicts that the new leader lacks
   */
  private record Result(
      long submissionsPerSecond,
      Throughput throughput,
      int waitingAtEnd,
      long failoverMillis,
      long lostCount,
      long failureCount) {}

  /** {@code maxNewAnomalyMillis} runs from the submission of an anomaly until its lease. */
  private record Throughput(
      long verdictsPerSecond,
      long leaderMicrosPerVerdict,
      long warmLeasePercent,
      long maxStatusMillis,
      long maxNewAnomalyMillis) {}

  private final AtomicLong submittedCount = new AtomicLong();

  @Override
  public Integer call() throws IOException, InterruptedException {
    BenchOptions.requirePositive("--classes", classCount);
    BenchOptions.requirePositive("--slots", slotCount);
    BenchOptions.requirePositive("--replay-millis", replayMillis);
    BenchOptions.requirePositive("--seconds", measuredSeconds);
    try (ControllerCluster cluster = new ControllerCluster(basePort, /* tls= */ false)) {
      cluster.startControllers(productRoot);
      try (StandInWorkers workers =
          new StandInWorkers(cluster, slotCount, Duration.ofMillis(replayMillis))) {
        Result result = runPhases(cluster, workers);
        options.printResult(result);
        return result.lostCount == 0 && result.failureCount == 0 ? 0 : 1;
      }
    }
  }

  private Result runPhases(ControllerCluster cluster, StandInWorkers workers)
      throws IOException, InterruptedException {
    long fillStartNanos = System.nanoTime();
    fillQueue(cluster.createProxy(CandidateSink.class));
    long submissionsPerSecond = classCount * 1000L / countMillisSince(fillStartNanos);
    System.err.printf(
        "bench: queued %d classes, %d per second%n", classCount, submissionsPerSecond);
    workers.startLeasing();
    System.err.println("bench: warm-up: " + measureThroughput(cluster, workers, WARM_UP_SECONDS));
    Throughput throughput = measureThroughput(cluster, workers, measuredSeconds);
    int waitingAtEnd = cluster.getStatus().replayQueue().waiting();
    cluster.findLeader().destroyForcibly().waitFor();
    long failoverMillis = measureNewAnomalyMillis(cluster, workers);
    long verdictCount = workers.getVerdictCount();
    ReplayQueueStatus queue = cluster.getStatus().replayQueue();
    return new Result(
        submissionsPerSecond,
        throughput,
        waitingAtEnd,
        failoverMillis,
        Math.max(0, submittedCount.get() - queue.waiting() - queue.running() - queue.completed())
            + Math.max(0, verdictCount - queue.completed()),
        workers.getFailureCount());
  }

  private void fillQueue(CandidateSink sink) throws IOException, InterruptedException {
    AtomicLong remainingCount = new AtomicLong(classCount);
    Callable<Long> submitter =
        () -> {
          long lastIndex = 0;
          while (remainingCount.getAndDecrement() > 0) {
            lastIndex = submitClass(sink, Anomaly.NONE);
          }
          return lastIndex;
        };
    ExecutorService threads = Executors.newFixedThreadPool(SUBMITTER_COUNT);
    try {
      for (Future<Long> submitted :
          threads.invokeAll(Collections.nCopies(SUBMITTER_COUNT, submitter))) {
        submitted.get();
      }
    } catch (ExecutionException e) {
      throw new IOException("a submission failed: " + e.getCause(), e);
    } finally {
      threads.shutdownNow();
    }
  }

  private Throughput measureThroughput(
      ControllerCluster cluster, StandInWorkers workers, int seconds)
      throws IOException, InterruptedException {
    ProcessHandle leader = cluster.findLeader().toHandle();
    double startCpuSeconds = ProcessCpu.readSeconds(Stream.of(leader));
    long startVerdictCount = workers.getVerdictCount();
    long startLeaseCount = workers.getLeaseCount();
    long startWarmCount = workers.getWarmLeaseCount();
    long startNanos = System.nanoTime();
    long maxStatusMillis = 0;
    long maxNewAnomalyMillis = 0;
    while (countMillisSince(startNanos) < seconds * 1000L) {
      long requestNanos = System.nanoTime();
      cluster.getStatus();
      maxStatusMillis = Math.max(maxStatusMillis, countMillisSince(requestNanos));
      maxNewAnomalyMillis =
          Math.max(maxNewAnomalyMillis, measureNewAnomalyMillis(cluster, workers));
      Thread.sleep(PROBE_INTERVAL_MILLIS);
    }
    long verdictCount = workers.getVerdictCount() - startVerdictCount;
    return new Throughput(
        verdictCount * 1000 / countMillisSince(startNanos),
        Math.round(
            (ProcessCpu.readSeconds(Stream.of(leader)) - startCpuSeconds)
                * 1e6
                / Math.max(1, verdictCount)),
        100
            * (workers.getWarmLeaseCount() - startWarmCount)
            / Math.max(1, workers.getLeaseCount() - startLeaseCount),
        maxStatusMillis,
        maxNewAnomalyMillis);
  }

  private long measureNewAnomalyMillis(ControllerCluster cluster, StandInWorkers workers)
      throws IOException {
    long startNanos = System.nanoTime();
    long index = submitClass(cluster.createProxy(CandidateSink.class), Anomaly.OVERWRITTEN_READ);
    if (!Polling.waitUntil(LEASE_TIMEOUT, () -> workers.findLeaseNanos(index).isPresent())) {
      throw new IOException(
          "a new anomaly had no lease within " + LEASE_TIMEOUT.toSeconds() + " s");
    }
    return TimeUnit.NANOSECONDS.toMillis(workers.findLeaseNanos(index).orElseThrow() - startNanos);
  }

  /** Returns the index of the submitted class. */
  private long submitClass(CandidateSink sink, Anomaly anomaly) throws IOException {
    long index = submittedCount.incrementAndGet();
    sink.submitCandidate(GeneratedClasses.createCandidate(index, anomaly, options.getSeed()));
    return index;
  }

  private static long countMillisSince(long startNanos) {
    return Math.max(1, TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
  }
}
