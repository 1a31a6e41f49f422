package io.raceproof.replay.proof;

import io.raceproof.protocol.run.Run;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.replay.schedule.RunResult;
import io.raceproof.replay.schedule.Schedule;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** One plan's solo and serial runs. Not thread-safe. */
final class ReferenceRuns {
  private final Runner runner;
  private final Map<List<Integer>, RunResult> resultsByOrder = new LinkedHashMap<>();

  ReferenceRuns(Runner runner) {
    this.runner = runner;
  }

  /** Runs the actors of {@code order} one after the other. */
  RunResult addRun(List<Integer> order) throws IOException {
    RunResult result = runner.execute(Schedule.ofReference(order));
    resultsByOrder.put(order, result);
    return result;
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
   * time.
   */
  void checkRepeatable(List<Integer> order) throws IOException {
    runner.checkRepeatable(Schedule.ofReference(order), getResult(order));
  }
}
