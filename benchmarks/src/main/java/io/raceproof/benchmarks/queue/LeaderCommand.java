package io.raceproof.benchmarks.queue;

import io.raceproof.benchmarks.BenchOptions;
import io.raceproof.benchmarks.sandbox.ProcessCpu;
import io.raceproof.protocol.status.ReplayQueueStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Loads three controllers with the control traffic of the peak, over TLS. */
@Command(
    name = "leader",
    description =
        "Measures a leader on few cores, with stand-ins for the collectors and workers of the peak.")
public final class LeaderCommand implements Callable<Integer> {
  private static final int COLLECTOR_COUNT = 36;
  private static final int EMITTERS_PER_COLLECTOR = 70;
  private static final int WORKER_COUNT = 12;
  private static final int INTERVAL_SECONDS = 10;
  private static final int STATUS_INTERVAL_MILLIS = 5000;
  private static final int PLANTING_INTERVAL_MILLIS = 2000;
  private static final int CLASS_INTERVAL_MILLIS = 50;

  @Mixin BenchOptions options = new BenchOptions();

  @Option(
      names = "--class-rate",
      description = "New classes per second (default: ${DEFAULT-VALUE}).")
  int classRate = 480;

  @Option(
      names = "--replay-millis",
      description = "Duration of each replay (default: ${DEFAULT-VALUE}).")
  int replayMillis = 500;

  @Option(names = "--seconds", description = "Duration of the load (default: ${DEFAULT-VALUE}).")
  int loadSeconds = 120;

  @Option(
      names = "--leader-cpus",
      required = true,
      description = "The leader's CPUs, as a list for taskset.")
  String leaderCpus = "";

  @Option(
      names = "--other-cpus",
      required = true,
      description = "The CPUs of the followers and stand-ins.")
  String otherCpus = "";

  @Option(
      names = "--pause-millis",
      description =
          "Stop the leader for this long, halfway through the load (default: not at all).")
  int pauseMillis;

  @Option(names = "--base-port", description = "The first of 3 ports (default: ${DEFAULT-VALUE}).")
  int basePort = 7700;

  @Option(
      names = "--product",
      paramLabel = "DIR",
      description = "Measure the controllers of another checkout.")
  Path productRoot = Path.of(System.getProperty("raceproof.root", "."));

  /**
   * @param maxPlantedMillis from a planted bug's window to its lease
   * @param leaderSocketCount the leader's open files, which are mostly connections
   */
  private record Interval(
      int second,
      long leaderCpuPercent,
      long maxStatusMillis,
      long maxPlantedMillis,
      int running,
      int waiting,
      long deferred,
      long leaderSocketCount,
      Map<String, Long> perSecond) {}

  private record Result(List<Interval> intervals) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    BenchOptions.requirePositive("--class-rate", classRate);
    BenchOptions.requirePositive("--replay-millis", replayMillis);
    BenchOptions.requirePositive("--seconds", loadSeconds);
    try (ControllerCluster cluster = new ControllerCluster(basePort, /* tls= */ true);
        PeakLoad load = new PeakLoad()) {
      cluster.startControllers(productRoot);
      PeakClasses classes = new PeakClasses(options.getSeed());
      List<PeakCollector> collectors =
          IntStream.range(0, COLLECTOR_COUNT)
              .mapToObj(
                  index ->
                      new PeakCollector(
                          load, classes, cluster.createClient(), index, EMITTERS_PER_COLLECTOR))
              .toList();
      for (int index = 0; index < WORKER_COUNT; index++) {
        new PeakWorker(
            load, classes, cluster.createClient(), index, Duration.ofMillis(replayMillis));
      }
      Thread.sleep(TimeUnit.SECONDS.toMillis(2 * INTERVAL_SECONDS));
      pinProcess(ProcessHandle.current().pid(), otherCpus);
      pinControllers(cluster);
      startClasses(load, collectors);
      options.printResult(new Result(measureIntervals(cluster, load)));
      return 0;
    }
  }

  private void startClasses(PeakLoad load, List<PeakCollector> collectors) {
    long startNanos = System.nanoTime();
    AtomicLong classCount = new AtomicLong();
    SplittableRandom random = new SplittableRandom(options.getSeed());
    load.repeatTask(
        CLASS_INTERVAL_MILLIS,
        () -> {
          long dueCount = classRate * countMillisSince(startNanos) / 1000;
          while (classCount.get() < dueCount) {
            collectors.get(random.nextInt(COLLECTOR_COUNT)).addClass(classCount.getAndIncrement());
          }
        });
    AtomicLong plantedIndex = new AtomicLong();
    load.repeatTask(
        PLANTING_INTERVAL_MILLIS,
        () -> {
          long index = plantedIndex.decrementAndGet();
          load.recordPlanting(index);
          collectors.get(Math.floorMod(index, COLLECTOR_COUNT)).addClass(index);
        });
  }

  private List<Interval> measureIntervals(ControllerCluster cluster, PeakLoad load)
      throws IOException, InterruptedException {
    List<Interval> intervals = new ArrayList<>();
    for (int second = 0; second < loadSeconds; second += INTERVAL_SECONDS) {
      Process leader = pinControllers(cluster);
      if (pauseMillis > 0 && second == loadSeconds / 2 / INTERVAL_SECONDS * INTERVAL_SECONDS) {
        runCommand("kill", "-STOP", "" + leader.pid());
        Thread.sleep(pauseMillis);
        runCommand("kill", "-CONT", "" + leader.pid());
        leader = pinControllers(cluster);
      }
      intervals.add(measureInterval(cluster, load, leader, second + INTERVAL_SECONDS));
      System.err.println("bench: " + intervals.get(intervals.size() - 1));
    }
    return intervals;
  }

  private static Interval measureInterval(
      ControllerCluster cluster, PeakLoad load, Process leader, int endSecond)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    double startCpuSeconds = ProcessCpu.readSeconds(Stream.of(leader.toHandle()));
    Map<String, Long> startCounts = load.getCounts();
    long maxStatusMillis = 0;
    ReplayQueueStatus queue;
    do {
      long requestNanos = System.nanoTime();
      queue = cluster.getStatus().replayQueue();
      maxStatusMillis = Math.max(maxStatusMillis, countMillisSince(requestNanos));
      Thread.sleep(Math.max(0, STATUS_INTERVAL_MILLIS - countMillisSince(requestNanos)));
    } while (countMillisSince(startNanos) < (INTERVAL_SECONDS - 1) * 1000L);
    long millis = countMillisSince(startNanos);
    Map<String, Long> rates = load.getCounts();
    rates.replaceAll((name, count) -> (count - startCounts.getOrDefault(name, 0L)) * 1000 / millis);
    double cpuSeconds = ProcessCpu.readSeconds(Stream.of(leader.toHandle())) - startCpuSeconds;
    try (Stream<Path> files = Files.list(Path.of("/proc/" + leader.pid(), "fd"))) {
      return new Interval(
          endSecond,
          Math.round(cpuSeconds * 100_000 / millis),
          maxStatusMillis,
          load.takeMaxLeaseDelayMillis(),
          queue.running(),
          queue.waiting(),
          queue.deferred(),
          files.count(),
          rates);
    }
  }

  /** Returns the leader. */
  private Process pinControllers(ControllerCluster cluster)
      throws IOException, InterruptedException {
    Process leader = cluster.findLeader();
    for (Process controller : cluster.listControllers()) {
      pinProcess(controller.pid(), controller.equals(leader) ? leaderCpus : otherCpus);
    }
    return leader;
  }

  private static void pinProcess(long pid, String cpus) throws IOException, InterruptedException {
    runCommand("taskset", "--all-tasks", "--pid", "--cpu-list", cpus, "" + pid);
  }

  private static void runCommand(String... command) throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(command).redirectOutput(ProcessBuilder.Redirect.DISCARD).start();
    String errors =
        new String(
            process.getErrorStream().readAllBytes(), java.nio.charset.StandardCharsets.UTF_8);
    // taskset also fails for a thread that has just ended.
    if (process.waitFor() != 0 && !errors.contains("No such process")) {
      throw new IOException(String.join(" ", command) + " failed: " + errors.strip());
    }
  }

  private static long countMillisSince(long startNanos) {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }
}
