# After a node's pause, consecutive commands get status 409

- **Found by:** a model tester, in the fixes of `16e159c7` (check-4 in [the list](../bug-status.md)).
- **How it showed:** For 2 s after a pause of 1 s or more, a lone client's second and third decisions without `?revision=` were refused. Nothing was lost.
- **Cause:** `PauseDetector` dates such a request to the pause's start, so that [a delayed copy](repeated-command.md) cannot apply.
- **Fix:** Such a command waits until the 2 s are over, so the client's next one is dated normally (`CommandRevisionsTest`).
- **Rejected:** Exempting changes that this node has made itself since the pause. An abandoned request and its successor can both wait in its backlog, and the first may be handled last.
- **What remains:** Status 409 if another node has changed the same target during the pause or those 2 s.
- **Case:** `finds/operator/decisions-after-pause`.
