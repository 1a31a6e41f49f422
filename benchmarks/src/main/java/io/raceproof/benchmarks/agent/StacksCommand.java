package io.raceproof.benchmarks.agent;

import com.example.bench.Stack;
import com.example.bench.StackService;
import io.raceproof.benchmarks.BenchOptions;
import io.raceproof.benchmarks.JavaProcesses;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs one service on each stack, bare and with the agent, and then has its race proven. */
@Command(
    name = "stacks",
    description = "Measures the agent's cost and the time to report for each supported stack.",
    showDefaultValues = true)
public final class StacksCommand implements Callable<Integer> {
  private static final int SERVICE_PORT_OFFSET = 100;
  private static final int SERVER_PORT_OFFSET = 101;
  private static final int FIRST_GRPC_PORT_OFFSET = 104;

  @Mixin private final BenchOptions options = new BenchOptions();
  @Mixin private final Rounds rounds = new Rounds();

  @Option(names = "--stacks", split = ",", description = "The stacks to measure.")
  private List<Stack> stacks = List.of(Stack.values());

  @Option(names = "--base-port", description = "The first of 120 ports.")
  private int basePort = 7700;

  @Option(
      names = "--compare",
      description = "Another build of the agent jar to measure. Repeatable.")
  private List<Path> comparedJars = new ArrayList<>();

  record Result(List<StackResult> stacks) {}

  /**
   * CPU times are medians over the rounds. {@code addedCpuMicros} starts with this build's. A stack
   * without a store has no {@code reportSeconds}.
   */
  record StackResult(
      Stack stack,
      double baselineCpuMicros,
      List<Double> addedCpuMicros,
      @Nullable Double reportSeconds) {}

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    rounds.checkOptions();
    List<StackResult> results = new ArrayList<>();
    for (Stack stack : stacks) {
      results.add(measureStack(stack));
      System.err.println("bench: " + results.get(results.size() - 1));
    }
    options.printResult(new Result(results));
    return 0;
  }

  private StackResult measureStack(Stack stack)
      throws IOException, InterruptedException, ExecutionException {
    try (Dependencies dependencies = new Dependencies();
        JavaProcesses processes =
            new JavaProcesses(Path.of(System.getProperty("java.io.tmpdir")), List.of("-Xmx512m"))) {
      String address = StackServers.startServer(stack, processes, basePort + SERVER_PORT_OFFSET);
      AtomicInteger grpcPort = new AtomicInteger(basePort + FIRST_GRPC_PORT_OFFSET);
      Function<String, List<String>> arguments =
          port ->
              List.of(
                  StackService.class.getName(),
                  port,
                  "" + dependencies.getRedisPort(),
                  stack.name(),
                  address,
                  "" + grpcPort.getAndIncrement());
      List<Variant.Result> variants = measureVariants(stack, arguments, dependencies);
      int servicePort = basePort + SERVICE_PORT_OFFSET;
      Duration timeToReport =
          stack == Stack.TOMCAT
              ? null
              : new ReportTimer(processes, basePort, servicePort)
                  .measureTimeToReport(arguments.apply("" + servicePort));
      List<Double> bare = variants.get(0).cpuMicros();
      return new StackResult(
          stack,
          Rounds.computeMedian(bare),
          variants.stream()
              .skip(1)
              .map(variant -> Rounds.computeMedianDifference(variant.cpuMicros(), bare))
              .toList(),
          timeToReport == null ? null : timeToReport.toMillis() / 1000.0);
    }
  }

  private List<Variant.Result> measureVariants(
      Stack stack, Function<String, List<String>> arguments, Dependencies dependencies)
      throws IOException, InterruptedException, ExecutionException {
    List<Path> jars = new ArrayList<>(comparedJars);
    jars.add(0, AgentCommand.AGENT_JAR);
    CartLoad.Settings loadSettings =
        new CartLoad.Settings(options.getSeed(), CartLoad.Settings.DEFAULT_MAX_LINE_COUNT);
    List<Variant> variants = new ArrayList<>();
    try {
      variants.add(new Variant("bare", List.of(), arguments, dependencies, loadSettings));
      for (Path jar : jars) {
        variants.add(
            new Variant(
                jar.toString(),
                AgentCommand.getRaceproofOptions(jar, dependencies.getCollectorAddress()),
                arguments,
                dependencies,
                loadSettings));
      }
      List<Variant.Result> results = rounds.measureVariants(variants);
      long expectedCount =
          countEvents(stack)
              * variants.stream().skip(1).mapToLong(Variant::getSentRequestCount).sum();
      if (!dependencies.waitForEventCount(expectedCount)) {
        throw new IOException(
            stack + " gave " + dependencies.getEventCount() + " of " + expectedCount + " events");
      }
      return results;
    } finally {
      variants.forEach(Variant::close);
    }
  }

  /** Returns the least number of events per request. Kafka delivers several records at once. */
  private static int countEvents(Stack stack) {
    return switch (stack) {
      case TOMCAT -> 2;
      case REDIS, REDISSON -> 4;
      case POSTGRESQL, MARIADB, KAFKA -> 5;
      case RABBITMQ -> 6;
      case HTTP, GRPC -> 8;
    };
  }
}
