# Two requests that each refund their own charge are reported

- **Found by** the second tester of fresh flows, a model.
- **How it shows.** In `rollbackrefund`, both requests charge, reserve, exceed a limit, release, refund and decline with status 200. Each client nets 0, but a `high` report says that the refund is accepted twice instead of once.
- **Cause**, from reading the code. `RepeatedCompletion` takes the rollback for repeated work, and `ToleratedRaces` looks for a rollback only if no effect differs.
- **Fix.** `CompensatingCalls` pairs each added effect with an earlier one of the same request that has its ids and numbers. If the pairs explain all differing effects, and the requests roll back or are refused, the verdict is `inconclusive`, unless an invariant is broken.
- **Cost.** A real race of that form needs an invariant.
- **Limit.** A correct refund with a number that its charge lacks, such as the amount less a fee, has the runs of an excess that is refunded twice, and was still reported until the [closed proofs](../closed-proofs.md) made both anomalies (`reproducesTwoRefundsThatAreNoRollback`).
- **Test.** `RepeatedCompletionTest.leavesTwoRefundsOfOwnChargesUndecided`, and the group `alarms/rollback-refund`.
