# A starting instance's wrong clock spoils other instances' races

- **Found by:** a model tester, in `16e159c7` (core-6 in [the list](../bug-status.md)).
- **How it showed:** A third instance started with a clock that was 0.3 s off. Before its first request, the other two's races of the last 3 s became `incomplete` for good: "omitted events: clock corrected".
- **Cause, from reading:** `EmitterSession` declares the whole time since the agent's start a gap for all of the service's key patterns, even if it discarded no event.
- **Fix:** none yet.
- **Case:** `open/history/skewed-instance-start`.
