# A starting instance's wrong clock spoils other instances' races

- **Found by:** a model tester, in `16e159c7` (core-6 in [the list](../bug-status.md)).
- **How it showed:** A third instance started with a clock that was 0.3 s off. Before its first request, the other two's races of the last 3 s became `incomplete` for good: "omitted events: clock corrected".
- **Cause:** `EmitterSession` declares the whole time since the agent's start a gap for all of the service's key patterns, even if it discarded no event.
- **Fix:** The gap starts at the first time that anything read from the clock. Without such a reading there is none.
- **Test:** `EmitterSessionTest.wrongClockBeforeAnyEventLeavesNoGap`.
- **Cost:** One more volatile read for each reading of the clock.
- **Case:** `finds/history/skewed-instance-start`.
