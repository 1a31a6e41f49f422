package io.raceproof.benchmarks.agent;

import com.example.bench.CartService;
import io.raceproof.benchmarks.BenchOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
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
  static final Path ROOT = Path.of(System.getProperty("raceproof.root", "."));
  static final Path AGENT_JAR = ROOT.resolve("agent/target/raceproof-agent.jar");

  @Mixin private final BenchOptions options = new BenchOptions();

  @Mixin private final Rounds rounds = new Rounds();

  @Option(names = "--agent", description = "The agent jar to measure.")
  private Path agentJar = AGENT_JAR;

  @Option(names = "--max-lines", description = "Limit on the lines of 100 bytes in a request.")
  private int maxLineCount = CartLoad.Settings.DEFAULT_MAX_LINE_COUNT;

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
    rounds.checkOptions();
    System.setProperty("sun.net.httpserver.nodelay", "true");
    BenchOptions.requirePositive("--max-lines", maxLineCount);
    CartLoad.Settings loadSettings = new CartLoad.Settings(options.getSeed(), maxLineCount);
    try (Dependencies dependencies = new Dependencies()) {
      List<Variant> variants = new ArrayList<>();
      String collector = dependencies.getCollectorAddress();
      Function<String, List<String>> arguments =
          port ->
              List.of(
                  CartService.class.getName(),
                  port,
                  "" + dependencies.getRedisPort(),
                  "" + dependencies.getHttpPort());
      try {
        variants.add(new Variant("bare", List.of(), arguments, dependencies, loadSettings));
        Variant otel =
            new Variant(
                "opentelemetry",
                getOtelOptions(dependencies),
                arguments,
                dependencies,
                loadSettings);
        variants.add(otel);
        int firstRecorderIndex = variants.size();
        variants.add(
            new Variant(
                "raceproof",
                getRaceproofOptions(agentJar, collector),
                arguments,
                dependencies,
                loadSettings));
        for (Path jar : comparedJars) {
          variants.add(
              new Variant(
                  jar.toString(),
                  getRaceproofOptions(jar, collector),
                  arguments,
                  dependencies,
                  loadSettings));
        }
        options.printResult(summarize(rounds.measureVariants(variants), dependencies));
        return checkExports(
                dependencies, otel, variants.subList(firstRecorderIndex, variants.size()))
            ? 0
            : 1;
      } finally {
        variants.forEach(Variant::close);
      }
    }
  }

  /** An agent that records less than it should must not look cheap. */
  private static boolean checkExports(
      Dependencies dependencies, Variant otel, List<Variant> recorders) throws IOException {
    long requestCount = recorders.stream().mapToLong(Variant::getSentRequestCount).sum();
    long expectedEventCount = requestCount * EVENTS_PER_REQUEST;
    boolean complete =
        dependencies.waitForEventCount(expectedEventCount)
            && dependencies.getEventCount() == expectedEventCount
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

  static List<String> getRaceproofOptions(Path jar, String collectorAddress) {
    return List.of(
        "-javaagent:" + jar,
        "-Draceproof.service=cart",
        "-Draceproof.collectors=" + collectorAddress);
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
        Rounds.computeMedian(bare.cpuMicros()),
        Rounds.computeMedianDifference(raceproof.cpuMicros(), bare.cpuMicros()),
        Rounds.computeMedianDifference(otel.cpuMicros(), bare.cpuMicros()),
        dependencies.getMeanContextBytes(),
        Rounds.computeMedianDifference(raceproof.p99Micros(), bare.p99Micros()),
        Rounds.computeMedianDifference(otel.p99Micros(), bare.p99Micros()),
        variants);
  }
}
