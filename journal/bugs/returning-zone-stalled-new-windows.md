# A returning zone stalled new windows, and each collector got a map of its own

- **Found by:** the design review (section 2, point 5, and loop E), and `bin/bench failover`.
- **How it showed:** With deep checkouts, windows were decided up to 26 s late after a zone's return. The zone had left after 8 s instead of 2, in one map for each collector.
- **Cause:** A returning collector sent what it had stored since the cut as new batches, and all windows wait for the oldest new batch. The cut made the others look saturated, which exempts a peer from ejection. Ejections and returns were one command each.
- **Fix:** That backlog has a pipeline of its own beside the replay. A whole zone is never exempt. All outliers leave in one map, and collectors that pass their probation within 3 s return in one (`readmit_collectors`, format 5).
- **Tests:** `ZoneTest.backlogOfAReturningZoneDelaysNoNewRace`, `rebuildDoesNotKeepALostZoneInTheMap` and `zoneLeavesAndReturnsInFewMaps`.
- **Cost:** A return waits up to 3 s for the others. See [recovery.md](../recovery.md).
