package io.raceproof.agent.weave;

import org.jspecify.annotations.Nullable;

/**
 * Makes the instrumented method throw {@code cause}. Record mode may use it only to pass on a
 * failure that the method itself would have thrown.
 */
public final class HostException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private @Nullable Throwable hostFailure;

  /** For advice that must be able to throw on a full heap. See {@link #attachCause}. */
  public HostException() {
    super(null, null, false, false);
  }

  public HostException(Throwable cause) {
    this();
    hostFailure = cause;
  }

  /** Sets the cause and returns this exception. Allocates nothing. */
  public synchronized HostException attachCause(Throwable cause) {
    hostFailure = cause;
    return this;
  }

  @Override
  public synchronized @Nullable Throwable getCause() {
    return hostFailure;
  }
}
