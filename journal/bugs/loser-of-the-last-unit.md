# A loser that `DECR == 0` identifies was reported as an oversell

- **Found by:** a model tester, in the [fix for a log line's branch](log-branch-is-a-reaction.md) (changes-2 in [the list](../bug-status.md)).
- **How it showed:** A sale of one unit stores 1 for the order whose `DECR` returns 0, stores 0 for any other, and answers both alike. It was `confirmed`.
- **Cause:** A request that runs alone on an ample quantity also fails `== 0`, so the loser's branch was discarded. Its flag still differed on that quantity, and so passed for data.
- **Fix:** A new branch before another stored or sent value is always a reaction again. Before another response it is discarded only if no changed field has the same value in the ample run. Without a recorded branch, an output that equals that run's is a status.
- **Test:** `RefusalByBranchTest.provesNoOversellThatGrantsOnlyTheDecrementToZero`, of which 8 of 9 rows failed before. The case is `finds/changes/zero-wins`.
- **Cost:** An oversell that logs at a stock of 0 and also stores or sends that stock is an anomaly. An oversell with a changed output costs one more run.
