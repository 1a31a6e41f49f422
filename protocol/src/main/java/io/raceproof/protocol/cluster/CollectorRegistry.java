package io.raceproof.protocol.cluster;

import java.io.IOException;

/** The controller's interface for collector membership. Calls block and may be retried. */
public interface CollectorRegistry {
  /**
   * Returns once a majority of controllers has stored the heartbeat's member, registrations,
   * retirements and patterns. The reply reflects every change committed before the call.
   */
  HeartbeatReply sendHeartbeat(CollectorHeartbeat heartbeat) throws IOException;
}
