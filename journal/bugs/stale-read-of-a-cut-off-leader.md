# A list lacked a report that an earlier list had shown

- **Found by:** [the check of the promises](../final-checks.md#the-promises), once (check-31). The leader had been cut off for 3.5 s, and a new report was missing from a list for under a second.
- **Cause:** Inferred from the source of Ratis 3.3.0, since the record does not name the answering node. `ReadIndexHeartbeats.addAppendEntriesListener` skips the heartbeats if the followers have acknowledged the commit index before.
  So a "linearizable" read succeeds on a leader that is cut off, until it steps down. Writes still need a majority, and nothing was lost.
- **Still open,** without a test or an attempt. A read could commit an empty command, or require recent replies of a majority. Collectors' heartbeats use the same reads, so either needs a test under the leader's full load.
