package io.raceproof.benchmarks.agent;

import com.example.bench.OperatorService;
import com.example.bench.OperatorService.Pipeline;
import io.raceproof.benchmarks.BenchOptions;
import io.raceproof.emitter.LoopbackCollector;
import io.raceproof.protocol.io.JdkTools;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs each {@link Pipeline} bare and with the agent, in alternating rounds. */
@Command(
    name = "operators",
    description = "Measures the agent's cost per in-memory item in Reactor's operators.",
    showDefaultValues = true)
public final class OperatorsCommand implements Callable<Integer> {
  @Mixin private final BenchOptions options = new BenchOptions();

  @Option(names = "--agent", description = "An agent jar to measure. Repeatable.")
  private List<Path> agentJars = List.of(AgentCommand.AGENT_JAR);

  @Option(names = "--rounds", description = "Number of rounds, after as many for the warm-up.")
  private int roundCount = 15;

  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  /** Each list has the median of the bare service, and then that of each agent. */
  record Result(Map<Pipeline, List<Long>> cpuNanosPerItem) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    BenchOptions.requirePositive("--rounds", roundCount);
    List<ServerProcess> services = new ArrayList<>();
    try (LoopbackCollector collector = new LoopbackCollector(batch -> {})) {
      services.add(startService(List.of()));
      for (Path jar : agentJars) {
        services.add(
            startService(AgentCommand.getRaceproofOptions(jar, "items", collector.getAddress())));
      }
      // A real service's call sites are polymorphic, so all pipelines run before any is measured.
      measurePipelines(services);
      options.printResult(new Result(measurePipelines(services)));
      return 0;
    } finally {
      services.forEach(ServerProcess::close);
    }
  }

  private Map<Pipeline, List<Long>> measurePipelines(List<ServerProcess> services)
      throws IOException, InterruptedException {
    Map<Pipeline, List<Long>> medians = new EnumMap<>(Pipeline.class);
    for (Pipeline pipeline : Pipeline.values()) {
      long[][] nanos = new long[services.size()][roundCount];
      for (int round = 0; round < roundCount; round++) {
        for (int index = 0; index < services.size(); index++) {
          URI uri =
              URI.create(
                  "http://127.0.0.1:" + services.get(index).getPort() + "/" + pipeline + "/");
          String body =
              client.send(HttpRequest.newBuilder(uri).build(), BodyHandlers.ofString()).body();
          nanos[index][round] = Long.parseLong(body) / OperatorService.ITEM_COUNT;
        }
      }
      medians.put(
          pipeline,
          Arrays.stream(nanos)
              .map(rounds -> Arrays.stream(rounds).sorted().toArray()[roundCount / 2])
              .toList());
    }
    return medians;
  }

  private static ServerProcess startService(List<String> agentOptions)
      throws IOException, InterruptedException {
    return new ServerProcess(
        port -> {
          List<String> command =
              new ArrayList<>(
                  List.of(
                      JdkTools.getPath("java"),
                      "-Xms512m",
                      "-Xmx512m",
                      "-XX:+AlwaysPreTouch",
                      "-XX:+UseG1GC",
                      "-XX:ActiveProcessorCount=" + CpuSets.SERVICE_CPU_COUNT));
          command.addAll(agentOptions);
          command.addAll(
              List.of(
                  "-cp",
                  System.getProperty("java.class.path"),
                  OperatorService.class.getName(),
                  port));
          return command;
        });
  }
}
