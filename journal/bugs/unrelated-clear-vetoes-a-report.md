# An unrelated script or a refreshed expiry makes a stale cache an anomaly

- **Found by:** a model tester of [the fix for unmodeled invalidations](unmodeled-invalidations.md) (check-25). Before that fix, its four flows were reported.
- **How it showed:** An endpoint ran `EVAL` without arguments, to delete `upload:*`. Two caches on other keys of that database were stale for good, and were anomalies with the untrue reason that this endpoint had replaced or removed the value.
  So was a stale cache beside a request's `EXPIREAT` a day ahead, or a job that renews `EXPIRE 45` every 15 s.
- **Cause:** `KeyspaceWrites.listScriptDeletions` gives a script without arguments a deletion of `*`, although its text has a literal pattern. An expiry counts as a possible repair without a check that it ever ends the key.
- **Still open:** A literal pattern after `KEYS` or `MATCH` in the script would narrow the deletion. That was not tried. The earlier fix stays, because it ended false reports, and this clears no race.
- **Cases:** `open/stores/unrelated-script` and `open/stores/refreshed-expiry`.
