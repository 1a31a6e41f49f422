package io.raceproof.replay.proof;

import io.raceproof.replay.schedule.RunResult;
import io.raceproof.replay.schedule.Schedule;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The first result of each schedule that one {@link Runner} has run. Not thread-safe. */
final class RunHistory {
  private final Map<Schedule, RunResult> resultsBySchedule = new LinkedHashMap<>();

  void addResult(Schedule schedule, RunResult result) {
    resultsBySchedule.putIfAbsent(schedule, result);
    if (!schedule.alteredInputs()) {
      result
          .prefixes()
          .forEach(
              prefix ->
                  resultsBySchedule.putIfAbsent(
                      Schedule.ofReference(prefix.run().actorOrder()), prefix));
    }
  }

  /** Returns the run of the actors of {@code order}, one after the other. */
  Optional<RunResult> findReference(List<Integer> order) {
    return Optional.ofNullable(resultsBySchedule.get(Schedule.ofReference(order)));
  }

  /** Lists the serial runs of {@code actorCount} actors. */
  List<RunResult> listReferences(int actorCount) {
    return listResults(Schedule.Mode.REFERENCE).stream()
        .filter(result -> result.run().actorOrder().size() == actorCount)
        .toList();
  }

  /** Lists the suspect runs that production could perform. */
  List<RunResult> listSuspects() {
    return listResults(Schedule.Mode.SUSPECT).stream().filter(RunResult::feasible).toList();
  }

  private List<RunResult> listResults(Schedule.Mode mode) {
    return resultsBySchedule.entrySet().stream()
        .filter(entry -> entry.getKey().mode() == mode && !entry.getKey().alteredInputs())
        .map(Map.Entry::getValue)
        .toList();
  }
}
