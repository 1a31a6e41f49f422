# Real races are `refuted` after a host was suspended

- **Found by:** a model tester, in `16e159c7` (core-4 in [the list](../bug-status.md)).
- **How it showed:** An instance's monotonic clock stood still for 5 s while its wall clock was right. In two runs, 4 and 2 of the next 10 races were `refuted` with "The accesses did not overlap", in complete windows. `status` named an unrecorded writer that did not exist.
- **Cause, from reading:** `HybridClock.createSystemClock` never reads the wall clock again. `EmitterSession` probes up to 8 s apart, and each probe corrects 100 ms. Events keep their old uncertainty, and no gap follows once a probe shows the error. `Prover` then trusts the times, although both requests read one value and replaced it.
- **Fix:** none yet.
- **Case:** `open/history/suspended-instance`.
