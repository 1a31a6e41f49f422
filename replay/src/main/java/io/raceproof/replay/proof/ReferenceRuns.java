package io.raceproof.replay.proof;

import io.raceproof.protocol.run.Run;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.replay.schedule.RunResult;
import io.raceproof.replay.schedule.Schedule;
import io.raceproof.replay.schedule.SerialOrders;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * One plan's solo and serial runs. An order that begins a longer one takes its result from that
 * run, if it {@link RunResult#prefixes has one}. Not thread-safe.
 */
final class ReferenceRuns {
  private final Runner runner;
  private final Map<List<Integer>, RunResult> resultsByOrder = new LinkedHashMap<>();

  ReferenceRuns(Runner runner) {
    this.runner = runner;
  }

  /**
   * Obtains the run of the actors of {@code order}, one after the other.
   *
   * @param plannedOrders the orders that will be added, one of which may extend {@code order}
   */
  RunResult addRun(List<Integer> order, List<List<Integer>> plannedOrders) throws IOException {
    Optional<List<Integer>> extension = SerialOrders.findExtension(order, plannedOrders);
    if (extension.isPresent() && runner.getHistory().findReference(order).isEmpty()) {
      var unused = obtainResult(extension.get());
    }
    RunResult result = obtainResult(order);
    resultsByOrder.put(order, result);
    return result;
  }

  private RunResult obtainResult(List<Integer> order) throws IOException {
    Optional<RunResult> known = runner.getHistory().findReference(order);
    return known.isPresent() ? known.get() : runner.execute(Schedule.ofReference(order));
  }

  RunResult getResult(List<Integer> order) {
    return Objects.requireNonNull(resultsByOrder.get(order));
  }

  List<Run> listRuns() {
    return resultsByOrder.values().stream().map(RunResult::run).toList();
  }

  List<List<Integer>> listOrders() {
    return List.copyOf(resultsByOrder.keySet());
  }

  /** Lists the orders in which every actor of {@code plan} ran. */
  List<List<Integer>> listFullOrders(ReplayPlan plan) {
    return resultsByOrder.keySet().stream()
        .filter(order -> order.size() == plan.actors().size())
        .toList();
  }

  /**
   * Whether fewer requests, deliveries or jobs ended in {@code result} than in any serial order.
   */
  boolean hasUnfinishedEntry(RunResult result) {
    return resultsByOrder.entrySet().stream()
            .filter(serial -> serial.getKey().size() == result.run().actorOrder().size())
            .mapToLong(serial -> countFinishedEntries(serial.getValue()))
            .min()
            .orElse(0)
        > countFinishedEntries(result);
  }

  private static long countFinishedEntries(RunResult result) {
    return result.run().steps().stream()
        .filter(step -> step.execution() == RunStep.Execution.INJECTED)
        .count();
  }

  Stream<RunStep> streamSteps() {
    return resultsByOrder.values().stream().flatMap(result -> result.run().steps().stream());
  }

  /**
   * Throws {@link StateLeakException} if warm processes run {@code order} differently the second
   * time. The run of a longer one of {@code plannedOrders} may serve as that repetition.
   */
  void checkRepeatable(List<Integer> order, List<List<Integer>> plannedOrders) throws IOException {
    Optional<List<Integer>> extension = SerialOrders.findExtension(order, plannedOrders);
    if (extension.isEmpty() || !obtainResult(extension.get()).startsWith(getResult(order))) {
      runner.checkRepeatable(Schedule.ofReference(order), getResult(order));
    }
  }

  /**
   * Throws {@link StateLeakException} if warm processes now run any order differently. An order
   * whose steps begin those of a longer one is repeated with it.
   */
  void checkAllRepeatable() throws IOException {
    for (Map.Entry<List<Integer>, RunResult> reference : resultsByOrder.entrySet()) {
      RunResult result = reference.getValue();
      if (resultsByOrder.values().stream().noneMatch(longer -> longer.startsWith(result))) {
        runner.checkRepeatable(Schedule.ofReference(reference.getKey()), result);
      }
    }
  }
}
