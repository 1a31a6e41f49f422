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

  @Option(
      names = "--compare",
      description = "Another build of the agent jar to measure. Repeatable.")
  private List<Path> comparedJars = new ArrayList<>();

  /** {@code overheads} has one element for each variant but the bare one. */
  record Result(
      List<Variant.Result> variants,
      double contextBytesMean,
      Estimate baselineCpuMicros,
      List<Overhead> overheads) {}

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    rounds.checkOptions();
    System.setProperty("sun.net.httpserver.nodelay", "true");
    try (Dependencies dependencies = new Dependencies()) {
      Function<String, List<String>> arguments =
          port ->
              List.of(
                  CartService.class.getName(),
                  port,
                  "" + dependencies.getRedisPort(),
                  "" + dependencies.getHttpPort());
      List<Variant.Specification> specifications = new ArrayList<>();
      specifications.add(new Variant.Specification("bare", List.of(), arguments));
      specifications.add(
          new Variant.Specification("opentelemetry", getOtelOptions(dependencies), arguments));
      specifications.add(specifyRecorder("raceproof", agentJar, dependencies, arguments));
      for (Path jar : comparedJars) {
        specifications.add(
            specifyRecorder(
                "compared-" + (specifications.size() - 2), jar, dependencies, arguments));
      }
      List<Variant.Result> variants =
          rounds.measureVariants(specifications, dependencies, options.getSeed());
      Variant.Result bare = variants.get(0);
      options.printResult(
          new Result(
              variants,
              dependencies.getMeanContextBytes(),
              Estimate.of(bare.cpuMicros()),
              variants.stream()
                  .skip(1)
                  .map(variant -> Overhead.of(variant, bare, dependencies))
                  .toList()));
      return checkExports(dependencies, variants.get(1), variants.subList(2, variants.size()))
          ? 0
          : 1;
    }
  }

  /** An agent that records less than it should must not look cheap. */
  private static boolean checkExports(
      Dependencies dependencies, Variant.Result otel, List<Variant.Result> recorders)
      throws IOException {
    long requestCount = recorders.stream().mapToLong(Variant.Result::sentRequestCount).sum();
    long expectedEventCount = requestCount * EVENTS_PER_REQUEST;
    boolean complete =
        dependencies.waitForEventCount(expectedEventCount)
            && dependencies.getEventCount() == expectedEventCount
            && dependencies.getSpanByteCount()
                >= otel.sentRequestCount() * MIN_SPAN_BYTES_PER_REQUEST;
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

  /** The variant's {@code name} is also its service's, so that its batches are counted apart. */
  static Variant.Specification specifyRecorder(
      String name, Path jar, Dependencies dependencies, Function<String, List<String>> arguments) {
    return new Variant.Specification(
        name, getRaceproofOptions(jar, name, dependencies.getCollectorAddress()), arguments);
  }

  static List<String> getRaceproofOptions(Path jar, String service, String collectorAddress) {
    return List.of(
        "-javaagent:" + jar,
        "-Draceproof.service=" + service,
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
}
