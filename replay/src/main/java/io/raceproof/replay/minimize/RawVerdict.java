package io.raceproof.replay.minimize;

import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.replay.proof.Veto;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A verdict on the recorded data. Its proof may still be discarded, and must not leave the cluster.
 *
 * @param minimization null if no proof will be stored
 */
public record RawVerdict(Verdict verdict, @Nullable Minimization minimization) {
  /** {@code action} returns the verdict with a minimized proof of {@code candidate}. */
  public record Minimization(Candidate candidate, Supplier<Verdict> action) {}

  static RawVerdict ofFinal(Verdict verdict) {
    return new RawVerdict(verdict, null);
  }

  /** Returns this verdict with a proof that makes no report, before and after its minimization. */
  public RawVerdict vetoReport(Veto veto) {
    Minimization original = minimization;
    return new RawVerdict(
        vetoReport(verdict, veto),
        original == null
            ? null
            : new Minimization(original.candidate, () -> vetoReport(original.action.get(), veto)));
  }

  private static Verdict vetoReport(Verdict verdict, Veto veto) {
    return verdict instanceof Verdict.Reproduced reproduced
            && reproduced.proof().assessment() != null
        ? new Verdict.Reproduced(
            reproduced
                .proof()
                .withAssessment(reproduced.proof().assessment().vetoReport(veto.reason())),
            reproduced.minimizedCandidate(),
            veto.missingOperation())
        : verdict;
  }
}
