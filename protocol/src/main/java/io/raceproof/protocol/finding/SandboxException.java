package io.raceproof.protocol.finding;

/** The sandbox could not run a service or a step. The replay is inconclusive. */
public final class SandboxException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final transient Verdict.Inconclusive verdict;

  public SandboxException(String reason, String remedy) {
    this(new Verdict.Inconclusive(reason, remedy));
  }

  public SandboxException(Verdict.Inconclusive verdict) {
    super(verdict.reason());
    this.verdict = verdict;
  }

  public Verdict.Inconclusive toVerdict() {
    return verdict;
  }
}
