package io.raceproof.controller.raft;

import java.io.IOException;

/**
 * This controller is not the leader, or cannot confirm that it still is. The call may be retried.
 */
public final class NoLeaderException extends IOException {
  private static final long serialVersionUID = 1L;

  public NoLeaderException(String message) {
    super(message);
  }
}
