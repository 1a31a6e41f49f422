package io.raceproof.benchmarks.agent;

import com.example.bench.CartService;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import org.HdrHistogram.Histogram;

/** One instance of the service under one agent, and its measurements. */
final class Variant implements AutoCloseable {
  private static final long FLUSH_MILLIS = 600;

  private final String name;
  private final ServerProcess process;
  private final CartLoad load;
  private final List<Double> cpuMicros = new ArrayList<>();
  private final List<Double> p99Micros = new ArrayList<>();

  /** The lists hold one value for each round. CPU time is per request. */
  record Result(
      String name,
      List<Double> cpuMicros,
      List<Double> p99Micros,
      long residentMebibytes,
      long startupMillis) {}

  Variant(String name, List<String> jvmOptions, Dependencies dependencies, long seed)
      throws IOException, InterruptedException {
    this.name = name;
    String cpuList = dependencies.allocateCpus();
    process =
        new ServerProcess(
            port -> {
              List<String> command =
                  new ArrayList<>(
                      List.of(
                          "taskset", "-c", cpuList, System.getProperty("java.home") + "/bin/java"));
              // A fixed, touched heap keeps the heap's growth out of the resident size.
              command.addAll(
                  List.of("-Xms512m", "-Xmx512m", "-XX:+AlwaysPreTouch", "-XX:+UseG1GC"));
              command.addAll(jvmOptions);
              command.addAll(
                  List.of(
                      "-Dsun.net.httpserver.nodelay=true",
                      "-cp",
                      System.getProperty("java.class.path")));
              command.addAll(
                  List.of(
                      CartService.class.getName(),
                      port,
                      "" + dependencies.getRedisPort(),
                      "" + dependencies.getHttpPort()));
              return command;
            });
    load = new CartLoad(dependencies, process.getPort(), seed);
  }

  Histogram warmUp(int requestCount) throws InterruptedException, ExecutionException {
    return load.sendRequests(requestCount, 0);
  }

  void measureRound(int requestCount, long intervalNanos)
      throws InterruptedException, ExecutionException {
    Duration cpuBefore = process.getCpuTime();
    Histogram latencies = load.sendRequests(requestCount, intervalNanos);
    Thread.sleep(FLUSH_MILLIS);
    long nanosPerRequest = process.getCpuTime().minus(cpuBefore).toNanos() / requestCount;
    cpuMicros.add(nanosPerRequest / 1000.0);
    p99Micros.add((double) latencies.getValueAtPercentile(99));
  }

  Result getResult() throws IOException {
    return new Result(
        name,
        cpuMicros,
        p99Micros,
        process.readResidentMebibytes(),
        process.getStartupTime().toMillis());
  }

  @Override
  public void close() {
    process.close();
  }
}
