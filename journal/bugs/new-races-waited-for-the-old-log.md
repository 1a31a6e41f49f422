# After a map change, new races waited for the old log

- **Found by** the run that lost a zone at a quarter of the peak, in which 1 of 8 bugs was reported. A model's design review named the causes.
- **Cause.** A moved partition was analyzed oldest first, on the thread of the others. A new window with a silent emitter stayed open until the replay ended. An ejection or a return during a replay started it again.
- **Fix.** [A provisional shard follows the watermark while a second thread rebuilds](../analysis-backlog.md#a-rebuild). New windows expire by the new batches alone. Every collector that rebuilds is exempt from ejection
  below a round trip of 8 s, and an ejected one returns after the rebuild.
- **Cost.** For up to two minutes after a map change, a second collector that dies is removed after 8 s instead of 1.5 s, and a slow one stays.
- **Not fixed.** Collectors that return together still get an epoch each. The replay still reads the whole retained log.
- **Test.** `AnalysisCostTest.newRacesOfMovedPartitionsDoNotWaitForALongReplay`, `MembershipChangeTest.newWindowWithASilentEmitterIsDecidedDuringASlowReplay` and `SlowCollectorTest.neitherAReturnNorAShortDelayRestartsARunningReplay`.
