package io.raceproof.benchmarks.clocks;

import io.raceproof.benchmarks.BenchOptions;
import io.raceproof.protocol.clock.CausalContext;
import io.raceproof.protocol.clock.Label;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * Compares clock schemes by the bytes that they add to a message, and checks the order that they
 * give.
 */
@Command(
    name = "clocks",
    description =
        "Compares labels, interval tree clocks and vector clocks at 40, 400 and 4,000 services.")
public final class ClocksCommand implements Callable<Integer> {
  /** The one scheme that is expected to invent order. */
  private static final String VECTOR_PER_SERVICE = "vector_per_service";

  @Mixin private BenchOptions options = new BenchOptions();

  @Option(
      names = "--requests",
      description = "Requests for each scheme and fleet size (default: ${DEFAULT-VALUE}).")
  private int requestCount = 500;

  private record Row(String scheme, int services, CallTreeSimulation.Measurement measurement) {}

  /** {@code otherContextBytes} is the rest of the context header, which every scheme needs. */
  private record Result(int otherContextBytes, List<Row> rows) {}

  @Override
  public Integer call() {
    BenchOptions.requirePositive("--requests", requestCount);
    List<Row> rows = new ArrayList<>();
    for (int serviceCount : List.of(40, 400, 4000)) {
      rows.add(measureScheme("labels", new LabelScheme(false), serviceCount));
      rows.add(measureScheme("labels_listing_continuations", new LabelScheme(true), serviceCount));
      rows.add(measureScheme("interval_tree", new IntervalTreeScheme(false), serviceCount));
      rows.add(
          measureScheme(
              "interval_tree_predicting_continuations",
              new IntervalTreeScheme(true),
              serviceCount));
      rows.add(measureScheme("vector_per_task", new VectorScheme(false), serviceCount));
      rows.add(measureScheme(VECTOR_PER_SERVICE, new VectorScheme(true), serviceCount));
    }
    long startMicros = 1_800_000_000_000_000L;
    CausalContext context =
        new CausalContext(1, Label.of(), startMicros, startMicros + 50_000, 1, false, 0);
    options.printResult(
        new Result(
            context.encode().length() - new LabelScheme(false).measureBytes(context.label()),
            rows));
    return rows.stream()
            .allMatch(
                row -> row.measurement.wrongPairs() == 0 || row.scheme.equals(VECTOR_PER_SERVICE))
        ? 0
        : 1;
  }

  private Row measureScheme(String name, ClockScheme<?, ?> scheme, int serviceCount) {
    return new Row(
        name,
        serviceCount,
        new CallTreeSimulation<>(scheme, serviceCount, options.getSeed())
            .runRequests(requestCount));
  }
}
