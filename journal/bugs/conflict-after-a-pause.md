# After a node's pause, consecutive commands get status 409

- **Found by:** a model tester, in the fixes of `16e159c7` (check-4 in [the list](../bug-status.md)).
- **How it showed:** For 2 s after a pause of 1 s or more, a lone client's second and third decisions without `?revision=` were refused. Nothing was lost.
- **Cause:** `PauseDetector` dates such a request to the pause's start, so that [a delayed copy](repeated-command.md) cannot apply.
- **Fix:** none yet.
- **Case:** `open/operator/decisions-after-pause`.
