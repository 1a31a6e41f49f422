package io.raceproof.controller.raft;

import java.io.IOException;
import java.time.Duration;

/** Carries a request to {@link RaftNode#handlePeerRequest} on another controller. Thread-safe. */
public interface PeerTransport {
  byte[] sendRequest(String address, PeerMethod method, byte[] request, Duration timeout)
      throws IOException;
}
