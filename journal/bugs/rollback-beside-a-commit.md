# A rollback beside a commit hid production's order

- **Found by:** the first run of the [corpus's variations](../irrelevant-changes.md), on `chargebeforeflush` of set 5.
- **How it showed:** A double charge that production had made was an anomaly: "production's record does not show the actors interleaved".
- **Cause:** The loser's versioned `UPDATE` matched no row, which only the winner's commit explains. But a transaction's accesses belong to its end, and the loser's `ROLLBACK` was in flight together with that commit, whose reply took 70 ms.
  The checker asked only whether the rollback's own result showed an order. The proxies are no cause, apart from their load.
- **Fix:** For the end of a transaction with a failed claim, the results of its statements count too.
- **Test:** `WitnessGateTest.ordersARollbackByTheResultOfItsStatement`, on the bundle of that run.
- **Cost:** None.
