package io.raceproof.oracle.experiment;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;

/** A schedule of a trial's actors. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
@JsonSubTypes({
  @JsonSubTypes.Type(Subject.Serial.class),
  @JsonSubTypes.Type(Subject.Suspect.class),
  @JsonSubTypes.Type(Subject.Example.class),
  @JsonSubTypes.Type(Subject.Counterfactual.class)
})
public sealed interface Subject {
  Subject SEED = new Serial(List.of());

  record Serial(List<Integer> actorOrder) implements Subject {}

  /** {@code index} numbers a trial's suspect schedules. */
  record Suspect(int index) implements Subject {}

  /** No actor runs, and the stores hold what the reader {@code traceId} read in production. */
  record Example(long traceId) implements Subject {}

  /**
   * As {@code suspect}, but {@code actor} waits before step {@code stepIndex} until the others have
   * ended.
   */
  record Counterfactual(Suspect suspect, int actor, int stepIndex) implements Subject {}
}
