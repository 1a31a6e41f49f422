package io.raceproof.agent.weave;

/**
 * Makes the instrumented method throw {@code cause}. Record mode may use it only to pass on a
 * failure that the method itself would have thrown.
 */
public final class HostException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public HostException(Throwable cause) {
    super(null, cause, false, false);
  }
}
