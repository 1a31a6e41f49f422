package io.raceproof.protocol.finding;

import io.raceproof.protocol.event.Origin;
import java.util.List;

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
    List<StubbedCall> stubbedCalls) {}
