# The first wave of candidates stalls the leader, and with it all detection

- **Found by** two model testers: in a run at full size, and then on one machine.
- **Shown by** a new leader every 5 to 10 s, no decided window, and no finding for ten bugs. It took load, and no fault.
- **Cause.** Unbounded uploads made heartbeats time out, and each timeout added handshakes, full rosters and leadership transfers.
- **Fix.** See [An overloaded leader](../leader-overload.md), which also has the costs.
- **Test.** `LeaderLoadTest`, `SlowLeaderTest`, `HeartbeatTimeoutTest`, `TransferPolicyTest`, `SharedReadIndexTest`, and the case `collapse`.
