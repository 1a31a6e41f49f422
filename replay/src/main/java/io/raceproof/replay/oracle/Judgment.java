package io.raceproof.replay.oracle;

import io.raceproof.protocol.finding.Diagnosis;
import io.raceproof.protocol.finding.ScheduleStep;
import java.util.Map;

/** The oracle's answer for one suspect run. */
public sealed interface Judgment {
  /**
   * The suspect run shows a named harm.
   *
   * @param marks the steps that take part in the harm, by index into the suspect run's steps
   */
  record Harmful(Diagnosis diagnosis, Map<Integer, ScheduleStep.Mark> marks) implements Judgment {}

  /** The suspect run is as good as a reference run. */
  record Harmless(String reason) implements Judgment {}

  /**
   * The suspect run differs from every reference run, but no harm rule applies.
   *
   * @param remedy the configuration line that would decide it
   */
  record Undecided(String reason, String remedy) implements Judgment {}
}
