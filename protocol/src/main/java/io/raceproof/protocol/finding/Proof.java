package io.raceproof.protocol.finding;

import io.raceproof.protocol.event.Origin;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * A harm that a replay reproduced: the content of a report, and the schedule that a rerun follows.
 *
 * @param liveServices the processes whose real builds ran
 */
public record Proof(
    Diagnosis diagnosis,
    Evidence evidence,
    List<Actor> actors,
    List<ScheduleStep> schedule,
    Outcome interleaved,
    List<Outcome> references,
    List<Origin> liveServices,
    List<StubbedCall> stubbedCalls) {
  /** Returns the services that ran, starting with those whose steps are part of the harm. */
  public List<String> listServices() {
    return Stream.concat(
            schedule.stream()
                .sorted(Comparator.comparing(step -> step.mark() == ScheduleStep.Mark.NONE))
                .map(step -> step.site().service()),
            liveServices.stream().map(Origin::service))
        .distinct()
        .toList();
  }
}
