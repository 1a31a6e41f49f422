# After a short stall, the leader spent 90 s on TLS handshakes

- **Found:** at [the fourth peak](../peak.md#the-fourth-peak), after a profiler had paused the saturated leader. Half of its samples were handshakes, with 625 connections open.
- **Cause:** A call that finds no idle connection opens one, and a stall leaves none idle. Each handshake had a thread of its own, so together they took most of the CPU. A connection was closed 10 s after its call's timeout, which began the next round.
- **Fix:** `ConnectionGate` opens one connection at a time to each peer, and one for each kind of heartbeat and Raft request. A call that times out while it waits is never sent.
  `HandshakeQueue` computes three handshakes at a time, and holds no thread for the others. A connection waits a minute for a late response.
- **Rejected:** Limiting the accepted connections, because idle sockets could then lock every caller out. Blocking in the TLS engine would use up Jetty's threads.
- **Test:** `ConnectionSetupTest` and `HandshakeQueueTest`.
- **Not shown:** One machine does not reproduce the storm. `bin/bench leader --pause-millis 5000` ends in an election, after which neither build stalls. The fix has not met such a stall at full size.
- **Cost:** A burst of calls to a new peer waits for its connections in turn. A dead peer's calls hold their threads for a minute.
