# A transaction's blocked `DELETE` counted as later than the commit that it waited for

- **Found by:** the first score of [blind set 9](../blind-set-9.md) (check-29). `draftrebuild` doubled an invoice's lines in four of four trials, and was `refuted` without a run.
- **Cause:** A transaction's writes are accesses of its commit. The second request's `DELETE` had selected its rows before the first committed, but it then called a service, whose reply followed that commit. So all of its accesses seemed to follow all of the first's.
- **Fix:** A reply orders a commit only if it precedes the transaction's first statement without accesses. The recorded witness is then reproduced.
- **Cost:** Such pairs get a search. An earlier transaction of the same request counts too, which only adds searches. Not measured, and the corpus did not run again.
- **Test:** `OutsideOrderTest.leavesTransactionUnorderedIfOneOfItsWritesPrecedesTheReply`, which failed before.
