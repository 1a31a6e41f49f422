# The merge of two backups kept the older decision

- **Found:** by a model tester who checked the [merge of a foreign backup](../cluster-history.md). After an empty start, two controllers returned on their own backups, the older first. Two outcomes that their owner had since set to `bug` and `undecided` were `acceptable` again, so both reports were `benign`.
- **Cause:** A merged decision counted as the running history's own, so the first backup won. An undone decision left no record to merge.
- **Fix:** The revision table keeps the time of a merged change, and a later one from another backup replaces it. An outcome that the backup's revision table lists without a decision is merged as undone. A command that the running history has received still wins, whatever the clocks say.
- **Tests:** `ForeignRecordsTest`, and the case `merge-older-decision` of `cases/finds/operator`.
- **Cost:** One more command of state format 5, and one entry in the revision table for each merged decision.
- **Still open:** Deletions are not merged, so the older backup brings back a finding that the newer one has deleted (case `merge-older-deletion`). Formats before 5 keep no record of an undone decision.
