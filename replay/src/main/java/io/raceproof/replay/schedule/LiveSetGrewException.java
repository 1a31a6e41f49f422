package io.raceproof.replay.schedule;

/** A stub could not answer, and its callee is now live: all runs of the plan must start again. */
public final class LiveSetGrewException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public LiveSetGrewException(String routeOrKey) {
    super(routeOrKey + " needs a service that was stubbed");
  }

  /** The plan has learned lazy loads, which its earlier runs took for steps. */
  public LiveSetGrewException() {
    super("a fresh process loads a value that production had in memory");
  }
}
