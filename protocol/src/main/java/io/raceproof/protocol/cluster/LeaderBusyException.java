package io.raceproof.protocol.cluster;

import java.io.IOException;

/**
 * The leader has refused a call as overloaded, or has not answered it in time. Unlike other
 * failures, this one does not suggest that another controller leads.
 */
public final class LeaderBusyException extends IOException {
  private static final long serialVersionUID = 1L;

  public LeaderBusyException(String message) {
    super(message);
  }
}
