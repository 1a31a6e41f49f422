package io.raceproof.protocol.finding;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.protocol.witness.OperationQuery;
import org.jspecify.annotations.Nullable;

/** The result of replaying one candidate. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "verdict")
@JsonSubTypes({
  @JsonSubTypes.Type(value = Verdict.Reproduced.class, name = "confirmed"),
  @JsonSubTypes.Type(value = Verdict.Refuted.class, name = "refuted"),
  @JsonSubTypes.Type(value = Verdict.Benign.class, name = "benign"),
  @JsonSubTypes.Type(value = Verdict.Ordered.class, name = "ordered"),
  @JsonSubTypes.Type(value = Verdict.Inconclusive.class, name = "inconclusive")
})
public sealed interface Verdict {
  String REMEDY_SEPARATOR = ". To decide it: ";

  /** Starts the reason why a recording of another build than the catalog's is not replayed. */
  String OTHER_BUILD_PREFIX = "The catalog's build of ";

  /** Whether the verdict asserts that the witness does no harm. */
  default boolean dismissesWitness() {
    return !(this instanceof Reproduced || this instanceof Inconclusive);
  }

  /** Whether this dismisses the witness, or would if the runs had repeated the recorded work. */
  default boolean showsNoHarm() {
    return dismissesWitness() || (this instanceof Inconclusive doubt && doubt.lacksOnlyWork());
  }

  /** Returns the harm's summary, or the reason and any remedy. */
  default String describeReason() {
    if (this instanceof Reproduced reproduced) {
      return reproduced.proof().diagnosis().summary();
    }
    if (this instanceof Inconclusive inconclusive) {
      return inconclusive.reason()
          + (inconclusive.remedy().isEmpty() ? "" : REMEDY_SEPARATOR + inconclusive.remedy());
    }
    if (this instanceof Benign benign) {
      return benign.reason();
    }
    return this instanceof Refuted refuted ? refuted.reason() : ((Ordered) this).reason();
  }

  /**
   * A feasible schedule reproduced a lasting difference from every reference. {@link
   * Reporting#deriveState} makes it a report or an anomaly.
   *
   * @param minimizedCandidate what {@code proof} ran on, if that is not the job's own candidate
   * @param missingOperation what the recording lacks for the validation of a report. Only a
   *     sandbox's verdict has it, and its worker then repeats the replay
   */
  record Reproduced(
      Proof proof,
      @Nullable Candidate minimizedCandidate,
      @Nullable OperationQuery missingOperation)
      implements Verdict {
    public Reproduced(Proof proof, @Nullable Candidate minimizedCandidate) {
      this(proof, minimizedCandidate, null);
    }

    public Reproduced(Proof proof) {
      this(proof, null);
    }
  }

  /** No explored schedule harmed. This holds for the witness, not for its signature. */
  record Refuted(String reason) implements Verdict {}

  /**
   * An anomaly reproduced, but it heals in time, its readers recover it, or it is declared
   * bookkeeping.
   */
  record Benign(String reason) implements Verdict {}

  /**
   * The whole traces order the accesses, so nothing ran and the witness's class is still untested.
   */
  record Ordered(String reason) implements Verdict {}

  /**
   * The replay could not decide.
   *
   * @param remedy the configuration line or action that would decide it
   * @param missingOperation what the recording lacks, if that is the reason
   * @param failedCondition why the checker rejected a proof, if that is the reason
   * @param lacksOnlyWork whether no run did harm or left a doubt, but none repeated the recorded
   *     work
   */
  record Inconclusive(
      String reason,
      String remedy,
      @Nullable OperationQuery missingOperation,
      @Nullable ProofCondition failedCondition,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean lacksOnlyWork)
      implements Verdict {
    public Inconclusive(
        String reason,
        String remedy,
        @Nullable OperationQuery missingOperation,
        @Nullable ProofCondition failedCondition) {
      this(reason, remedy, missingOperation, failedCondition, false);
    }

    public Inconclusive(String reason, String remedy, @Nullable OperationQuery missingOperation) {
      this(reason, remedy, missingOperation, null);
    }

    public Inconclusive(String reason, String remedy) {
      this(reason, remedy, null);
    }

    public Inconclusive markLackingWork() {
      return new Inconclusive(reason, remedy, missingOperation, failedCondition, true);
    }
  }
}
