# Merging an older backup brings back a deleted finding

- **Found by:** a model tester, in the fixes of `16e159c7` (check-3 in [the list](../bug-status.md)).
- **How it showed:** Two backups were merged after an empty start. A report that was deleted between them returned.
- **Cause:** `DeletionTable` is not merged. A fix must merge deletions first, and compare signatures by time.
- **Fix:** none yet.
- **Case:** `open/operator/merge-older-deletion`.
