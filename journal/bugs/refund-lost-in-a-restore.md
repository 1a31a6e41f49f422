# A restore beside empty logs reports a refunded double charge

- **Found:** by a model tester who checked the [merge of a foreign backup](../cluster-history.md). A refunded double charge was queued when the only node lost its disk. After the restore, its replay gave a `high` report and a post.
- **Causes:**
  1. A merge took the jobs without the stored results of their searches for refunds.
  2. An empty log has deleted nothing, so its `LogRange` claims all of the past, and an empty lookup counts as "no refund". That affects each candidate without a stored result: one from less than `max_staleness` before the backup, and one that the leader did not take for suspicious. The race of the case has one candidate that is searched and one that is not.
- **Fix:** Only the first cause is fixed: the results are merged before the jobs, with one more command of state format 5. The test is `ForeignRecordsTest.jobGetsTheRefundThatTheOtherHistoryFound`.
- **Wrong guess:** The first cause seemed to be the only one, because one restore under the same id gave an anomaly. A second gave the report.
- **Still open:** The second cause, which the case `restore-without-refund` of `cases/finds/operator` shows. With a backup from after the search and another id, the report appeared in 3 of 3 runs before the fix and in 2 of 3 after it.
  The range should start where the cluster's logs began. One collector's start will not do, because agents deliver batches from before it, and because a collector may join later.
