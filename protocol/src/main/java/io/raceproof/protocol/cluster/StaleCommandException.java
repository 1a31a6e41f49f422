package io.raceproof.protocol.cluster;

/** Another command has changed a command's target since its {@link RevisionSource revision}. */
public final class StaleCommandException extends IllegalArgumentException {
  private static final long serialVersionUID = 1L;

  public StaleCommandException(String message) {
    super(message);
  }
}
