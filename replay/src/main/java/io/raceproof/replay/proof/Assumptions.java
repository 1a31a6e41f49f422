package io.raceproof.replay.proof;

import io.raceproof.protocol.finding.Verdict;

/**
 * A search from a state that production did not show proves nothing, and can only raise a doubt.
 */
public final class Assumptions {
  private Assumptions() {}

  /** Starts the reason of {@code verdict} with {@code assumption}, and keeps its remedy if any. */
  public static Verdict createDoubt(String assumption, Verdict verdict, String defaultRemedy) {
    Verdict.Inconclusive doubt =
        verdict instanceof Verdict.Inconclusive undecided
            ? undecided
            : new Verdict.Inconclusive(verdict.describeReason(), "");
    return new Verdict.Inconclusive(
        (doubt.reason().startsWith(assumption) ? "" : assumption) + doubt.reason(),
        doubt.remedy().isEmpty() ? defaultRemedy : doubt.remedy(),
        doubt.missingOperation());
  }
}
