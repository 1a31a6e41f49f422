# Merging an older backup brings back a deleted finding

- **Found by:** a model tester, in the fixes of `16e159c7` (check-3 in [the list](../bug-status.md)).
- **How it showed:** Two backups were merged after an empty start. A report that was deleted between them returned.
- **Cause:** `DeletionTable` is not merged. A fix must merge deletions first, and compare signatures by time.
- **Fix:** A merge first adds the backup's deletions, with the command `merge_deletion`. That removes what an older backup has added, unless its race has been replayed since. A signature that was first seen after its deletion is merged.
- **Test:** `ForeignRecordsTest.deletionInTheNewerBackupAppliesUnlessTheRaceHasRecurred`.
- **Case:** `finds/operator/merge-older-deletion`.
