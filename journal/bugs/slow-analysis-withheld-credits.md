# One slow analysis thread withheld the credits of all collectors

- **Found by** a model's design review, and shown once the simulation charged the analysis for each access.
- **Cause.** A round was confirmed on the analysis thread, a shard that was 30 s behind took the excess in one step, and a lag of 2.4 s took every sender's credits to zero. The end of a long replay caused such a step on every collector at once.
- **Fix.** Credits follow storage alone, no step is forced, and [a backlog that does not shrink starts sampling](../analysis-backlog.md).
- **Cost.** Under a lasting overload of the analysis, a race is found later: about 12 s times the overload factor. A progress message has three more fields, which earlier releases ignore.
  While the first collector of the map is of an earlier release, a backlog starts no pause, and only the shards' memory and the log limit it.
- **Test.** `AnalysisCostTest`, `AnalysisLagTest` and `ShardHostTest.sliceStaysShortBehindAnyBacklog`. The last replaces a test that required the forced step.
