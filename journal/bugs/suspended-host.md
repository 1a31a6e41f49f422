# Real races are `refuted` after a host was suspended

- **Found by:** a model tester, in `16e159c7` (core-4 in [the list](../bug-status.md)).
- **How it showed:** An instance's monotonic clock stood still for 5 s while its wall clock was right. In two runs, 4 and 2 of the next 10 races were `refuted` with "The accesses did not overlap", in complete windows. `status` named an unrecorded writer that did not exist.
- **Cause:** `HybridClock.createSystemClock` never reads the wall clock again. `EmitterSession` probes up to 8 s apart, and each probe corrects 100 ms. Events keep their old uncertainty, and no gap follows once a probe shows the error. `Prover` then trusts the times, although both requests read one value and replaced it.
- **Fix:** Each acknowledgement carries the cluster time. If it or a probe shows the clock over 250 ms behind, the emitter stops sealing and asks another collector. If that one agrees, the clock steps forward, and the time since the last agreeing frame is a gap. A lagging clock also seals late, so the gap arrives before the windows of the true times are decided.
- **Rejected:** Comparing the wall clock with the monotonic one. A paused virtual machine can stop both. Stepping on one collector's word: a clock never goes back, so one wrong collector would ruin it.
- **Tests:** `EmitterSessionTest.timeOfASuspendedHostIsAGapAndItsClockIsRightAfterwards` and `wrongTimeOfOneCollectorMovesNoClock`.
- **Cost:** 8 bytes in each acknowledgement, and a reconnection. A forward jump of the whole cluster's time now leaves a gap. With a collector of an earlier release, only the next probe shows the lag. A lag under a second can reach one window before the gap does.
- **Case:** `finds/history/suspended-instance`.
