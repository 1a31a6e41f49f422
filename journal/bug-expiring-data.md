# A race on expiring data was benign although a reader charged for it

- **Found by** the verdicts' tester, a model.
- **Symptom.** Two buyers each got a 60 s hold on the last unit and paid. A bid of 200 replaced one of 900 and was charged. Both were `benign` (2 of 2).
- **Cause.** An expiry within `max_staleness` cleared a difference, whatever the key's readers did before then.
- **Fix.** If another reader's declared effects differ from those after some serial order, the verdict is `inconclusive`. Both original flows now end so.
- **Open.** They are not reported without a declaration, because a stale cache that the design accepts looks the same.
- **Cost.** More experiments for each expiring key that has readers.
- **Test.** `ExpiringDataTest.doesNotClearALostBidThatAReaderCharges` failed without the fix.
