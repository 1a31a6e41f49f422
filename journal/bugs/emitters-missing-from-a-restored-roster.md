# Windows were complete without the emitters that a restored roster lacked

- **Found by:** [the restores scenario](../restores-under-load.md), on saturated cores (restores-2). After all controllers and collectors had restarted with an empty roster, five seconds were complete although running emitters had not reconnected.
- **Cause:** An owner waits for the emitters on its roster and for those whose receipts it has. New windows are decided beside the replay of the log, so an emitter in neither set did not exist until the replay reached it. Its first receipts then named only some of its key patterns.
- **Fix:** In each epoch, a collector first sends the newest receipt of every emitter that has no recent batch on it. Its progress says when those are confirmed, and no owner covers any time before all have said so. A silent emitter without a roster entry spoils all patterns.
- **Rejected:** Waiting for the whole replay, which would undo "fresh data first". Holding back the processed time instead of a new flag, because shards recognize a replay's rounds by that time.
- **Test:** `StoredDataTest.windowsWaitForAnEmitterThatOnlyTheLogsKnowAfterARestore`.
- **Cost:** One byte in each progress message, and one round of receipts before an epoch's first window. An emitter that died unsealed and that a restored roster lacks makes all windows incomplete for five minutes after its last batch.
- **What remains:** A receipt proves that its batch was analyzed, so an emitter with no analyzed batch is unknown until the replay reaches it. Collectors save the analyzed time every 10 s.
