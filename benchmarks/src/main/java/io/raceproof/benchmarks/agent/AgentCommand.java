package io.raceproof.benchmarks.agent;

import io.raceproof.benchmarks.BenchOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs one service bare, with this agent and with OpenTelemetry's, in alternating rounds. */
@Command(
    name = "agent",
    description = "Measures the agent's cost per request beside OpenTelemetry's.",
    showDefaultValues = true)
public final class AgentCommand implements Callable<Integer> {
  private static final int EVENTS_PER_REQUEST = 6;
  private static final int MIN_SPAN_BYTES_PER_REQUEST = 400;
  private static final Path ROOT = Path.of(System.getProperty("raceproof.root", "."));

  @Mixin private final BenchOptions options = new BenchOptions();

  @Option(names = "--rate", description = "Requests per second.")
  private int rate = 2000;

  @Option(names = "--seconds", description = "Duration of one round of one variant.")
  private int seconds = 1;

  @Option(names = "--rounds", description = "Number of rounds.")
  private int roundCount = 15;

  @Option(names = "--warmup-seconds", description = "Limit on the wait for idle JIT compilers.")
  private int warmupSeconds = 120;

  @Option(names = "--agent", description = "The agent jar to measure.")
  private Path agentJar = ROOT.resolve("agent/target/raceproof-agent.jar");

  @Option(
      names = "--compare",
      description = "Another build of the agent jar to measure. Repeatable.")
  private List<Path> comparedJars = new ArrayList<>();

  /** Added values are medians over the rounds of the difference from the bare service. */
  record Result(
      double baselineCpuMicros,
      double addedCpuMicros,
      double otelAddedCpuMicros,
      double contextBytesMean,
      double addedP99Micros,
      double otelAddedP99Micros,
      List<Variant.Result> variants) {}

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    BenchOptions.requirePositive("--rate", rate);
    BenchOptions.requirePositive("--seconds", seconds);
    BenchOptions.requirePositive("--rounds", roundCount);
    BenchOptions.requirePositive("--warmup-seconds", warmupSeconds);
    System.setProperty("sun.net.httpserver.nodelay", "true");
    long seed = options.getSeed();
    try (Dependencies dependencies = new Dependencies()) {
      List<Variant> variants = new ArrayList<>();
      try {
        variants.add(new Variant("bare", List.of(), dependencies, seed));
        Variant otel =
            new Variant("opentelemetry", getOtelOptions(dependencies), dependencies, seed);
        variants.add(otel);
        int firstRecorderIndex = variants.size();
        variants.add(
            new Variant(
                "raceproof", getRaceproofOptions(agentJar, dependencies), dependencies, seed));
        for (Path jar : comparedJars) {
          variants.add(
              new Variant(
                  jar.toString(), getRaceproofOptions(jar, dependencies), dependencies, seed));
        }
        warmUp(variants);
        options.printResult(summarize(measureRounds(variants), dependencies));
        return checkExports(
                dependencies, otel, variants.subList(firstRecorderIndex, variants.size()))
            ? 0
            : 1;
      } finally {
        variants.forEach(Variant::close);
      }
    }
  }

  private long getIntervalNanos() {
    return TimeUnit.SECONDS.toNanos(1) / rate;
  }

  private void warmUp(List<Variant> variants) throws InterruptedException, ExecutionException {
    ExecutorService executor = Executors.newCachedThreadPool();
    try {
      List<Callable<Variant>> loads = new ArrayList<>();
      for (Variant variant : variants) {
        loads.add(
            () -> {
              variant.warmUp(rate * seconds, getIntervalNanos(), Duration.ofSeconds(warmupSeconds));
              return variant;
            });
      }
      for (Future<?> load : executor.invokeAll(loads)) {
        load.get();
      }
    } finally {
      executor.shutdownNow();
    }
  }

  private List<Variant.Result> measureRounds(List<Variant> variants)
      throws IOException, InterruptedException, ExecutionException {
    List<Variant> order = new ArrayList<>(variants);
    for (int round = 0; round < roundCount; round++) {
      System.err.println("bench: round " + (round + 1) + " of " + roundCount);
      for (Variant variant : order) {
        variant.measureRound(rate * seconds, getIntervalNanos());
      }
      Collections.rotate(order, 1);
    }
    List<Variant.Result> results = new ArrayList<>();
    for (Variant variant : variants) {
      results.add(variant.getResult());
    }
    return results;
  }

  /** An agent that records less than it should must not look cheap. */
  private static boolean checkExports(
      Dependencies dependencies, Variant otel, List<Variant> recorders)
      throws InterruptedException {
    long requestCount = recorders.stream().mapToLong(Variant::getSentRequestCount).sum();
    long expectedEventCount = requestCount * EVENTS_PER_REQUEST;
    for (int attempt = 0;
        attempt < 100 && dependencies.getEventCount() < expectedEventCount;
        attempt++) {
      Thread.sleep(100);
    }
    boolean complete =
        dependencies.getEventCount() == expectedEventCount
            && dependencies.getSpanByteCount()
                >= otel.getSentRequestCount() * MIN_SPAN_BYTES_PER_REQUEST;
    if (!complete) {
      System.err.printf(
          "bench: %d requests gave %d of %d events and %d bytes of spans%n",
          requestCount,
          dependencies.getEventCount(),
          expectedEventCount,
          dependencies.getSpanByteCount());
    }
    return complete;
  }

  private static List<String> getRaceproofOptions(Path jar, Dependencies dependencies) {
    return List.of(
        "-javaagent:" + jar,
        "-Draceproof.service=cart",
        "-Draceproof.collectors=" + dependencies.getCollectorAddress());
  }

  /** Only traces are exported, as often as batches are, from a queue that drops no span. */
  private static List<String> getOtelOptions(Dependencies dependencies) {
    return List.of(
        "-javaagent:" + ROOT.resolve("benchmarks/target/peers/opentelemetry-javaagent.jar"),
        "-Dotel.service.name=cart",
        "-Dotel.traces.sampler=always_on",
        "-Dotel.metrics.exporter=none",
        "-Dotel.logs.exporter=none",
        "-Dotel.bsp.schedule.delay=250",
        "-Dotel.bsp.max.queue.size=65536",
        "-Dotel.exporter.otlp.endpoint=http://127.0.0.1:" + dependencies.getHttpPort());
  }

  private static Result summarize(List<Variant.Result> variants, Dependencies dependencies) {
    Variant.Result bare = variants.get(0);
    Variant.Result otel = variants.get(1);
    Variant.Result raceproof = variants.get(2);
    return new Result(
        computeMedian(bare.cpuMicros()),
        computeMedianDifference(raceproof.cpuMicros(), bare.cpuMicros()),
        computeMedianDifference(otel.cpuMicros(), bare.cpuMicros()),
        dependencies.getMeanContextBytes(),
        computeMedianDifference(raceproof.p99Micros(), bare.p99Micros()),
        computeMedianDifference(otel.p99Micros(), bare.p99Micros()),
        variants);
  }

  private static double computeMedianDifference(List<Double> values, List<Double> baseline) {
    return computeMedian(
        IntStream.range(0, values.size())
            .mapToObj(round -> values.get(round) - baseline.get(round))
            .toList());
  }

  private static double computeMedian(List<Double> values) {
    return values.stream().sorted().toList().get(values.size() / 2);
  }
}
