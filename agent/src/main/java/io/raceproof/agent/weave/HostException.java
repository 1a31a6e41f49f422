package io.raceproof.agent.weave;

/** Makes the instrumented method throw {@code cause}. Only replay mode may use it. */
public final class HostException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public HostException(Throwable cause) {
    super(null, cause, false, false);
  }
}
