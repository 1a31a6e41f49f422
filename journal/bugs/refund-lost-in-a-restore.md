# A restore beside empty logs reports a refunded double charge

- **Found:** by a model tester who checked the [merge of a foreign backup](../cluster-history.md). A refunded double charge was queued when the only node lost its disk. After the restore, its replay gave a `high` report and a post.
- **Causes:**
  1. A merge took the jobs without the stored results of their searches for refunds.
  2. An empty log has deleted nothing, so its `LogRange` claims all of the past, and an empty lookup counts as "no refund". That affects each candidate without a stored result: one from less than `max_staleness` before the backup, and one that the leader did not take for suspicious. The race of the case has one candidate that is searched and one that is not.
- **Fix:** The results are merged before the jobs, with one more command of state format 5. A first search also looks for the effect's own call, and records a gap if the logs lack it.
  A start time in each collector's range would not do, because agents deliver batches from before it, and because a collector may join later.
- **Cost:** One more lookup for each effect.
- **Tests:** `ForeignRecordsTest.jobGetsTheRefundThatTheOtherHistoryFound`, `WitnessLookupTest.logThatLacksTheChargesIsNoEvidenceThatNothingWasRefunded`. The case is `finds/operator/restore-without-refund`.
- **Wrong guess:** The first cause seemed to be the only one, because one restore under the same id gave an anomaly. A second gave the report.
- **Still open:** With a `max_staleness` of over 60 s, logs that are lost between two searches look complete to the second.
