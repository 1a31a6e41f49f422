# A map change made the fleet sample

- **Found by:** `bin/bench failover`, in its first run with deep checkouts. The bug came with the provisional shards, and is in no release.
- **How it showed:** At a third of the analysis threads' capacity, one collector's loss sampled out 1.6 million events, and 8 of the planted conflicts were never complete. All six runs sampled, whatever their fault.
- **Cause:** A provisional shard starts 6 s before the map change and waits for 3 s, so it is about 10 s behind when it starts. `AnalysisLag` took that step for a backlog that grows. The simulation's seals are too prompt to pass the limit of 10 s.
- **Fix:** A provisional shard's backlog does not count. It only finds witnesses earlier, and sampling loses them.
- **Test:** `AnalysisCostTest.backlogOfAProvisionalShardStartsNoSampling`.
- **Cost:** If the remaining collectors lack capacity, sampling starts only once their other shards are behind too.
