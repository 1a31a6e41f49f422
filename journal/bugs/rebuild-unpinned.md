# After a long stop, a rebuild's witnesses were `incomplete`

- **Found** by a tester, a model, who restarted clusters that had been stopped for 5 to 13 minutes without emitters. 24 to 46 findings ended as "older than the log's retention".
- **Cause.** The end of the replay released the log and its windows at once. The shards delivered their witnesses later, too late to pin them.
- **Fix.** A collector needs the log from the watermark of its shards' last finished advance in this epoch.
- **Cost.** The log is kept for one tick longer.
- **Test.** `RetentionTest.raceIsCompleteAfterALongStopOfAllCollectorsAndEmitters`.
