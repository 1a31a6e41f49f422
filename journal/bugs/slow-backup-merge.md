# A restored controller was not ready for minutes

- **Found:** by the first runs of `bin/fault-test --scenario restores`, on four saturated cores. After an empty start, a controller that was restored from its old disk took 9 minutes to merge its 4,884 blobs, and was not ready meanwhile.
- **Cause:** Thread dumps showed `foreign-log-merge` waiting for the replies to one blob's copies. It copied one blob at a time, and each queued or kept candidate has one.
- **Fix:** A batch's blobs are copied by 16 threads. The batch is still committed only once all are durable.
- **Test:** `ForeignLogMergerTest`.
- **What remains:** Each further backup of the same history copies its blobs again. In a later run on saturated cores, three merges took 48 to 115 s.
- **Two more finds:** Controllers that had just started empty refused a decision with status 400, which is now 503. And after a merge, `status` kept the events of the old history `pending`, so the emitters' counts are now merged too. `ForeignRecordsTest` has both.
- **The runs:** Both used `--decisions --delay-commands --seconds 30 --events-per-second 500 --seed 1`, and neither reached the checker. The first ended at that status 400.
  The second ended at a report that had no bundle after the five minutes of settling, for one of [these causes](report-without-a-bundle.md). The test now records the first as unacknowledged and the second as a violation.
