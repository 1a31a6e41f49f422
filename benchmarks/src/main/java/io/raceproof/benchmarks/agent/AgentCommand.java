package io.raceproof.benchmarks.agent;

import io.raceproof.benchmarks.BenchOptions;
import java.io.IOException;
import java.nio.file.Path;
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
  private int seconds = 4;

  @Option(names = "--rounds", description = "Number of rounds.")
  private int roundCount = 7;

  @Option(names = "--warmup-requests", description = "Unmeasured requests to each variant.")
  private int warmupRequestCount = 100_000;

  @Option(names = "--agent", description = "The agent jar to measure.")
  private Path agentJar = ROOT.resolve("agent/target/raceproof-agent.jar");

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
    BenchOptions.requirePositive("--warmup-requests", warmupRequestCount);
    System.setProperty("sun.net.httpserver.nodelay", "true");
    long seed = options.getSeed();
    try (Dependencies dependencies = new Dependencies();
        Variant bare = new Variant("bare", List.of(), dependencies, seed);
        Variant raceproof =
            new Variant("raceproof", getRaceproofOptions(dependencies), dependencies, seed);
        Variant otel =
            new Variant("opentelemetry", getOtelOptions(dependencies), dependencies, seed)) {
      List<Variant> variants = new ArrayList<>(List.of(bare, raceproof, otel));
      warmUp(variants);
      for (int round = 0; round < roundCount; round++) {
        System.err.println("bench: round " + (round + 1) + " of " + roundCount);
        for (Variant variant : variants) {
          variant.measureRound(rate * seconds, TimeUnit.SECONDS.toNanos(1) / rate);
        }
        Collections.rotate(variants, 1);
      }
      options.printResult(
          summarize(bare.getResult(), raceproof.getResult(), otel.getResult(), dependencies));
      return checkExports(dependencies) ? 0 : 1;
    }
  }

  private void warmUp(List<Variant> variants) throws InterruptedException, ExecutionException {
    ExecutorService executor = Executors.newCachedThreadPool();
    try {
      List<Callable<Object>> loads = new ArrayList<>();
      variants.forEach(variant -> loads.add(() -> variant.warmUp(warmupRequestCount)));
      for (Future<?> load : executor.invokeAll(loads)) {
        load.get();
      }
    } finally {
      executor.shutdownNow();
    }
  }

  /** An agent that records less than it should must not look cheap. */
  private boolean checkExports(Dependencies dependencies) throws InterruptedException {
    long requestCount = warmupRequestCount + (long) roundCount * rate * seconds;
    long expectedEventCount = requestCount * EVENTS_PER_REQUEST;
    for (int attempt = 0;
        attempt < 100 && dependencies.getEventCount() < expectedEventCount;
        attempt++) {
      Thread.sleep(100);
    }
    boolean complete =
        dependencies.getEventCount() == expectedEventCount
            && dependencies.getSpanByteCount() >= requestCount * MIN_SPAN_BYTES_PER_REQUEST;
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

  private List<String> getRaceproofOptions(Dependencies dependencies) {
    return List.of(
        "-javaagent:" + agentJar,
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

  private static Result summarize(
      Variant.Result bare,
      Variant.Result raceproof,
      Variant.Result otel,
      Dependencies dependencies) {
    return new Result(
        computeMedian(bare.cpuMicros()),
        computeMedianDifference(raceproof.cpuMicros(), bare.cpuMicros()),
        computeMedianDifference(otel.cpuMicros(), bare.cpuMicros()),
        dependencies.getMeanContextBytes(),
        computeMedianDifference(raceproof.p99Micros(), bare.p99Micros()),
        computeMedianDifference(otel.p99Micros(), bare.p99Micros()),
        List.of(bare, raceproof, otel));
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
