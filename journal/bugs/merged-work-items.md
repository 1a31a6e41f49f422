# Two writes of one work item were taken for one

- **Found by:** a model tester (checkouts-1).
- **How it showed:** Two clicks pass a check, and queue a charge under the order's id, by `SADD` or `ON CONFLICT DO NOTHING`. The job takes the item before the slower click writes it again, and charges twice. Every signature was `refuted`.
- **Cause:** The pair runs without the job, so both writes merge and the state equals a serial order's.
- **Options:** The job as a third actor could prove the harm, but a witness's traces lack it, and it would have to run twice. Doubting every repeated write would leave each idempotent overwrite undecided.
- **Fix:** If more requests write a key than in any serial order, each known job whose example changes such keys runs after them. The race is `inconclusive` if the job takes the item, so that the second write would restore it, and calls, publishes or adds an amount. A job that only recomputes, or that leaves a marker which stops the second write, clears it.
- **Tests:** `ShownHarmTest.doubtsAnItemThatTwoRequestsStoreIfAJobsWorkOnItAddsUp`, and the cases `due-set` and `keyed-outbox`.
- **Cost:** A probe for each such job. No flow of the recorded corpus changed. A job whose call has an idempotency key is doubted too.
- **Left open:** The double charge is not reported. A worker without a recorded example is not known.

## A job that adds 1

- **Found by:** a model's audit of the oracle's rules (audit-2).
- **Cause:** An increment by 1 counted as a statistic, so a voucher that a job grants twice was cleared.
- **Fix:** Any addition counts. The amount says nothing about what a number means.
- **Test:** `ShownHarmTest.clearsNoItemThatTwoRequestsStoreIfAJobGrantsOneUnitForIt`.
- **Cost:** A job that recomputes and counts its runs is doubted too. No flow of the recorded corpus changed.
