# One wrong clock counted after a failover or a restart

- **Found by:** a model tester, with one node's clock 15 minutes ahead.

## A new leader's own time (promises-1)

- **How it showed:** A refunded duplicate stayed a `high` report.
- **Cause:** Until its first status from a collector, a leader has only its own clock. It took each pending search for refunds as expired, and stored it as complete.
- **Fix:** No search runs, and no stored loss is pruned, before that status. A search needs the collectors anyway.
- **Test:** `RecheckTest.newLeaderSearchesNothingBeforeItHasTheCollectorsTime`. The expected failure `gap-before-outage` now sends a status after its failover, as a collector would.

## Two votes of one collector (promises-2)

- **How it showed:** The wrong collector restarted while a second was down. The cluster's time and the emitters jumped ahead, and later races had no finding.
- **Cause:** The median counted an ended process's reading for 10 s, beside that of its successor.
- **Fix:** A node has one reading.
- **Test:** `ClusterClockTest.restartedCollectorHasOneVote`.

## A timeout instead of agreement (check-23, check-24)

- **How it showed:** A model tester of those fixes restarted the wrong collector beside an absent one. Both symptoms returned.
- **Cause:** With one peer, it agreed with nobody, and counted as synchronized after 5 s. It then gave its time to the leader and to new emitters.
- **Fix:** A collector that is 10 s or more from its only peer waits up to ten minutes for a third. Meanwhile it tells nobody the time.
- **Cost:** A new cluster of two such collectors accepts no emitter for those ten minutes. Its uncertainty would exceed any race anyway.
- **Test:** `ClusterClockTest.collectorThatRestartsFarFromItsOnlyPeerAwaitsAThird`. The cases `refund-beside-fast-collector` and `deploy-beside-fast-collector` pass.
- **Still open:** Emitters that have followed a majority of wrong clocks return by under a second per second, without an alert.
