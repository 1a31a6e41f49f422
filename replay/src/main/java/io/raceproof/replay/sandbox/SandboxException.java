package io.raceproof.replay.sandbox;

import io.raceproof.protocol.finding.Verdict;

/** The sandbox could not run a service or a step. The replay is inconclusive. */
public final class SandboxException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final String reason;
  private final String remedy;

  public SandboxException(String reason, String remedy) {
    super(reason);
    this.reason = reason;
    this.remedy = remedy;
  }

  public Verdict.Inconclusive toVerdict() {
    return new Verdict.Inconclusive(reason, remedy);
  }
}
