package io.raceproof.protocol.finding;

import io.raceproof.protocol.codec.Hashing;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The facts that a sandbox established about a reproduced race. They depend on neither the {@code
 * reporting} setting nor a decision, so a change to either needs no replay. {@link
 * Reporting#deriveState} turns them into a state.
 *
 * @param proofs the statements that hold for the runs, whether or not production witnessed them
 * @param unwitnessedReason why production's record does not show this race; null if it does
 * @param score the ranker's score, by which anomalies are listed in descending order
 * @param likely whether the ranker puts the race in its top tier
 * @param question states the interleaved and the serial outcome, and asks the owner to decide
 * @param unverifiedProofs those that the oracle claimed and the checker rejected
 * @param offset whether production made a later call that may offset the harm, which withdraws a
 *     report of this occurrence
 */
public record Assessment(
    List<ProofKind> proofs,
    @Nullable String unwitnessedReason,
    int score,
    boolean likely,
    OutcomeKey outcomeKey,
    String question,
    List<ProofKind> unverifiedProofs,
    boolean offset) {
  public Assessment {
    unverifiedProofs = unverifiedProofs.stream().distinct().sorted().toList();
    proofs = proofs.stream().distinct().sorted().toList();
    if (proofs.contains(ProofKind.REJECTED_OUTCOME)) {
      throw new IllegalArgumentException(
          "proofs must not contain rejected_outcome, which only a decision gives; found " + proofs);
    }
  }

  public Assessment(
      List<ProofKind> proofs,
      @Nullable String unwitnessedReason,
      int score,
      boolean likely,
      OutcomeKey outcomeKey,
      String question) {
    this(proofs, unwitnessedReason, score, likely, outcomeKey, question, List.of(), false);
  }

  /** Moves those of {@code rejected} that are in {@code proofs} to {@code unverifiedProofs}. */
  public Assessment dropProofs(Collection<ProofKind> rejected) {
    return new Assessment(
        proofs.stream().filter(proof -> !rejected.contains(proof)).toList(),
        unwitnessedReason,
        score,
        likely,
        outcomeKey,
        question,
        Stream.concat(unverifiedProofs.stream(), proofs.stream().filter(rejected::contains))
            .toList(),
        offset);
  }

  /** Returns a hash of the outcome and of a {@link Reporting#computeStrength}. */
  public long hashOutcome(int strength) {
    return Hashing.hashText(outcomeKey.getId() + strength);
  }

  public Assessment withOutcomeKey(OutcomeKey replacement) {
    return new Assessment(
        proofs, unwitnessedReason, score, likely, replacement, question, unverifiedProofs, offset);
  }

  public boolean isWitnessed() {
    return unwitnessedReason == null;
  }

  /** The {@link #unwitnessedReason} of a proof that is replayed once those collectors are back. */
  public static final String ABSENT_READERS_REASON =
      "a job may repair it, because collectors that hold reader examples are down; start or remove them";

  /** Returns these facts for a race that production's record does not show, for {@code reason}. */
  public Assessment markUnwitnessed(String reason) {
    return new Assessment(
        proofs, reason, score, likely, outcomeKey, question, unverifiedProofs, offset);
  }

  /**
   * Returns these facts for a race whose runs may not be those of its whole requests, for {@code
   * reason}. No setting reports it.
   */
  public Assessment vetoReport(String reason) {
    return new Assessment(
        proofs, reason, score, /* likely= */ false, outcomeKey, question, unverifiedProofs, offset);
  }

  /** Returns these facts for a race that production went on to offset, as {@code reason} says. */
  public Assessment markOffset(String reason) {
    return new Assessment(
        proofs, reason, score, likely, outcomeKey, question, unverifiedProofs, true);
  }

  /** Whether only the absence of collectors keeps {@code assessment} from being witnessed. */
  public static boolean lacksReaders(@Nullable Assessment assessment) {
    return assessment != null && ABSENT_READERS_REASON.equals(assessment.unwitnessedReason);
  }
}
