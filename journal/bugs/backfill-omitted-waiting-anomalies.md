# The bounded backfill lost the anomalies that waited on a failed collector

- **Found by:** [the restores scenario](../restores-under-load.md), on saturated cores (restores-3). Two acknowledged lost updates got no finding between their writers.
- **Cause:** [The backfill's bound](../backfill.md) counted from the time that the shards had analyzed, although witnesses from before it still waited for the controller. A collector was killed, and the next rebuild left out 253 s that held both conflicts.
  The logs do not show that the two witnesses waited on that collector. The simulation loses such witnesses in the same way.
- **Fix:** Collectors exchange the earliest time that they retain for an unsampled anomaly without a candidate, and the bound counts from before it. Harmless and sampled classes, which are what lengthens a large fleet's log, still do not move it.
- **Rejected:** A larger budget, which only moves the loss. Lowering the exchanged analyzed time, which also selects the early receipts.
- **Test:** `BackfillTest.longLogRecoversTheWaitingAnomaliesOfAFailedCollector`. The two tests of the bound had let lost updates wait. They now let blind writes wait, with the same limits.
- **Cost:** Eight bytes in each progress message, and a pass over the waiting classes, which was 1.9% of two collectors' samples in the failover benchmark. While an anomaly waits, a rebuild is longer by that wait. That has not been measured at full size.
