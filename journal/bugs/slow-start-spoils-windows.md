# An instance that starts slowly makes earlier windows late

- **Found by:** a model tester, in `16e159c7` (core-7 in [the list](../bug-status.md)).
- **How it showed:** A third instance computed for 40 s before it listened. An undecided race of the other two from that time stayed `incomplete`, and a finished report was marked as incomplete afterwards. Nothing was lost or late.
- **Cause:** `Emitter` is deferred until the first socket or event, but the hello of `EmitterSession` states the agent's start. `EmitterTimeline` makes the time from that start until 15 s before batch 0 a `late_batch` defect.
- **Fix:** An emitter's life starts at the first reading of its clock, or else at its first probe. Every event has such a reading, so none precedes it.
- **Test:** `EmitterSessionTest.lifeStartsWithTheFirstEventAndNotWithTheProcess`.
- **Cost:** `started_at` in `status` is no longer the start of the process.
- **Case:** `finds/history/slow-instance-start`.
