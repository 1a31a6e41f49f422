# An instance that dies while it catches up pins the logs, and its events stay `buffered`

- **Found by:** a model tester, in `16e159c7` (core-9 in [the list](../bug-status.md)).
- **How it showed:** An instance was cut off for 30 s and killed while it sent its backlog, and one collector restarted. After 270 s the oldest segment was 310 s old, without an alert. Even without the restart, about 400 lost events stayed `buffered` and never counted as dropped.
- **Cause:** `Outbox` sends timely batches before late ones, so a death leaves a hole in the sequence. `MissingBatchTracker` pinned the logs for any missing batch after a map change. That pin has [since been bounded](unbounded-log-pins.md). The count came from the last ledger that the emitter had sent.
- **Fix:** `status` counts an emitter's buffer as `dropped` a minute after a refused probe or a successor has retired it, and once any retired emitter leaves the list. One that an orchestrator retired may only be cut off, so it keeps its buffer until then.
- **Test:** `MembershipTest.bufferOfAReplacedEmitterCountsAsDropped`. `ledgerKeepsTheNewestProgressOfAPurgedEmitter` had expected the buffered event, and now expects it as dropped.
- **Cost:** `dropped` falls again if such an emitter returns, or a lost collector returns with its batches.
- **Case:** `finds/history/kill-during-catch-up`.
