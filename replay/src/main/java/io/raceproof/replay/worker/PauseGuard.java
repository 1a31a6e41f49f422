package io.raceproof.replay.worker;

import io.raceproof.protocol.clock.PauseDetector;
import io.raceproof.protocol.finding.Verdict;
import java.util.function.Supplier;

/**
 * Finds out whether a pause of the worker may have changed one job's verdict, as by a timeout. A
 * pause after a replay's end cannot. Nor can one during the minimization of a finished proof, in
 * which a timeout only rejects a variant. Thread-safe.
 */
final class PauseGuard {
  private final PauseDetector pauses;
  private final long startCount;
  private volatile boolean hasTimelyProof;
  private volatile boolean affected;

  PauseGuard(PauseDetector pauses) {
    this.pauses = pauses;
    startCount = pauses.countLongPauses();
  }

  Verdict runReplay(Supplier<Verdict> replay) {
    hasTimelyProof = false;
    Verdict verdict = replay.get();
    if (hasPaused() && !(hasTimelyProof && verdict instanceof Verdict.Reproduced)) {
      affected = true;
    }
    return verdict;
  }

  /** Records that the running replay has finished its proof. Returns whether that is valid. */
  boolean recordProof() {
    hasTimelyProof = !hasPaused();
    return hasTimelyProof;
  }

  boolean hasPaused() {
    return pauses.countLongPauses() != startCount;
  }

  boolean isVerdictAffected() {
    return affected;
  }
}
