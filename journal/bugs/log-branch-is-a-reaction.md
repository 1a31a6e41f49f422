# A branch for a log line makes an oversell an anomaly

- **Found by:** a model tester, in the fixes of `16e159c7` (check-11 in [the list](../bug-status.md)).
- **How it showed:** The code logged when the remaining stock was 0, and its reply held that stock. `16e159c7` reported the oversell, and it is now an anomaly.
- **Cause:** `ContentionBranches.changesAnswer` does not ask whether the answer depends on the branch. That needs data flow: see [the design](../contention-branches.md).
- **Fix:** none yet.
- **Case:** `open/slices/sold-out-log`.
