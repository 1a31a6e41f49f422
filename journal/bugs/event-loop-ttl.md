# No oversell was proven on a Redis client's event loop

- **Found by:** `ReactiveReplayIT`, whose `gateway-oversell` became an anomaly. A model tester traced it.
- **How it showed:** The stock ended as -1 with both requests accepted, and 100 occurrences gave no proof.
- **Cause:** Since [an unprobed expiry is unknown](failed-experiment-means-no.md), an oversell needs a probed time to live. A command on an event loop cannot wait for a probe, so none was sent, and no later occurrence could help.
  The same held for a server over 10 ms away, and for a site deep in a pipeline. Lost writes hid it, because their `SET` clears the time to live.
- **Fix:** A sampled command that cannot wait submits a `PTTL` and goes on. The reply is read when the event is built. It may describe the key just after the command, so an absent key counts as no reply.
  The oracle's rule stays: the earlier proof was right here, but had assumed a persistent key.
- **Test:** `RedisSafetyIT.commandOfAnEventLoopHasTheTtlOfItsKey`, and `ReactiveReplayIT` unchanged.
- **Cost:** Such services now also send at most 10 `PTTL` a second for each site (50 for scripts and pops), on the agent's connection.
