package io.raceproof.controller.state;

import io.raceproof.protocol.cluster.ReplayInputs;
import io.raceproof.protocol.finding.FindingState;
import java.util.Map;

/**
 * A candidate whose verdict may change with its inputs. It is replayed again without waiting for
 * the race to recur.
 *
 * @param state {@code INCONCLUSIVE}, {@code BENIGN}, or {@code CONFIRMED} for a proof that {@link
 *     Report#isRevisable}
 * @param reason for {@code CONFIRMED}, empty unless its replay lacked the examples of collectors,
 *     or a complete search for later calls
 * @param remedy empty unless {@code state} is {@code INCONCLUSIVE}
 */
public record KeptCandidate(
    Job job,
    FindingState state,
    String reason,
    String remedy,
    Map<String, Long> buildFingerprints,
    ReplayInputs inputs,
    Stage stage) {
  /** A call has followed one effect so far, and may yet follow the others, as a capture does. */
  public static final String EARLY_OFFSET_REASON = "the search for later calls was not complete";

  /**
   * An inconclusive anomaly is retried once when another of its class is decided, in case its
   * failure was transient.
   */
  public enum Stage {
    FIRST_VERDICT,
    RETRY_DUE,
    RETRIED
  }

  public KeptCandidate withStage(Stage replacement) {
    return new KeptCandidate(job, state, reason, remedy, buildFingerprints, inputs, replacement);
  }
}
