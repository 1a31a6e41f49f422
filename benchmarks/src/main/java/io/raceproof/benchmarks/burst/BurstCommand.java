package io.raceproof.benchmarks.burst;

import com.fasterxml.jackson.databind.JsonNode;
import io.raceproof.benchmarks.BenchOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Times the reports of a live fleet in which many bugs and benign conflicts appear at once. */
@Command(
    name = "burst",
    description =
        "Measures the time from first harm to report when over 100 bugs appear at once on cold sandboxes.")
public final class BurstCommand implements Callable<Integer> {
  @Mixin BenchOptions options = new BenchOptions();
  @Mixin BurstCluster.Options clusterOptions = new BurstCluster.Options();

  @Option(
      names = "--bug-copies",
      description = "Copies of each of the fleet's bugs (default: ${DEFAULT-VALUE}).")
  int bugCopyCount = 4;

  @Option(
      names = "--twin-copies",
      description = "Copies of each correct flow (default: ${DEFAULT-VALUE}).")
  int twinCopyCount = 6;

  @Option(
      names = "--processes",
      description = "Catalog entries that host the flows (default: ${DEFAULT-VALUE}).")
  int processCount = 6;

  @Option(names = "--seconds", description = "Duration of the traffic (default: ${DEFAULT-VALUE}).")
  int trafficSeconds = 10;

  @Option(
      names = "--timeout",
      description = "Seconds to wait for reports after the traffic (default: ${DEFAULT-VALUE}).")
  int timeoutSeconds = 300;

  /** The signatures, replays and CPU time are those at the end of the wait for reports. */
  private record Result(
      int planted,
      int found,
      int falseReports,
      double medianReportSeconds,
      double p90ReportSeconds,
      double maxReportSeconds,
      long benignSignatures,
      long completedReplays,
      double sandboxCpuSeconds) {}

  @Override
  public Integer call() throws IOException {
    try (BurstCluster cluster = new BurstCluster(clusterOptions)) {
      cluster.runFleet(
          "plan",
          "--seed=" + options.getSeed(),
          "--services=400",
          "--processes=" + processCount,
          "--bug-copies=" + bugCopyCount,
          "--twin-copies=" + twinCopyCount);
      cluster.startNodes();
      cluster.sendTraffic(trafficSeconds);
      JsonNode score = waitForReports(cluster);
      Result result = summarizeScore(score, cluster);
      score
          .path("errors")
          .valueStream()
          .map(JsonNode::asText)
          .filter(error -> error.startsWith("row ") || error.startsWith("report "))
          .forEach(error -> System.err.println("bench: " + error));
      options.printResult(result);
      return result.found == result.planted
              && result.falseReports == 0
              && score.path("gateway_calls_from_replay").asLong() == 0
          ? 0
          : 1;
    }
  }

  /** Scoring starts three JVMs, so it runs only when the reports may be complete. */
  private JsonNode waitForReports(BurstCluster cluster) throws IOException {
    long deadlineNanos = System.nanoTime() + Duration.ofSeconds(timeoutSeconds).toNanos();
    boolean pending = true;
    while (true) {
      long reportCount = cluster.countFindings("confirmed");
      JsonNode score = cluster.computeScore();
      int missingCount = score.path("planted").asInt() - score.path("found").asInt();
      if (missingCount == 0 || !pending) {
        return score;
      }
      pending =
          cluster.waitForReportCount(
              reportCount + missingCount, Duration.ofNanos(deadlineNanos - System.nanoTime()));
    }
  }

  private static Result summarizeScore(JsonNode score, BurstCluster cluster) throws IOException {
    double[] seconds =
        score
            .path("flows")
            .valueStream()
            .map(flow -> flow.path("report_seconds"))
            .filter(JsonNode::isNumber)
            .mapToDouble(JsonNode::asDouble)
            .sorted()
            .toArray();
    return new Result(
        score.path("planted").asInt(),
        score.path("found").asInt(),
        score.path("false_reports").asInt(),
        getPercentile(seconds, 50),
        getPercentile(seconds, 90),
        getPercentile(seconds, 100),
        cluster.countFindings("all") - cluster.countFindings("confirmed"),
        cluster.fetchQueueStatus().path("completed").asLong(),
        cluster.readSandboxCpuSeconds());
  }

  private static double getPercentile(double[] sortedValues, int percent) {
    return sortedValues.length == 0 ? 0 : sortedValues[(sortedValues.length - 1) * percent / 100];
  }
}
