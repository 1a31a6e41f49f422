# A running controller's backup could not be restored

- **Found:** by a model tester, who stalled `cp` until a snapshot. Every controller then exited on the backup with "Found a gap between logs". Without the stall it happened at one of 15 snapshots.
- **Cause:** A snapshot purges segments that `cp` has listed and not yet copied. `LogGap` compared only the first segment with the snapshot.
- **Fix:** A start keeps the last run of segments that joins the snapshot, and detaches the others, so existing backups open too. The documented loop copies the snapshots once more, because `cp` may take them before the log, and the snapshot that covers the gap would then be missing.
- **Test:** `LogGapTest.backupOpensWithoutASegmentThatItsSnapshotCovers`.
