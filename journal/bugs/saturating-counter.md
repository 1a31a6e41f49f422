# A counter that saturates was reported

- **Found by** the tester of verdicts, a model.
- **How it showed.** Two clicks raised a quantity from 9 to its maximum of 10, and both answers said 10. The report said that more was handed out than exists.
- **Cause.** `UnappliedAmounts` took every accepted request for a claim of its change.
- **Fix.** A request that changes only that key, and whose answer holds the stored value and no amount, raises a doubt. A run on another initial value shows which part of the answer is the stored value.
- **Cost.** A clamped debit that returns only the balance and leaves no other trace needs a declaration.
- **Second find.** The tester of fresh flows, a model, got the report again with an answer of "ok", with a subtotal, and with an added flag.
- **Second fix.** The burden is reversed: a report needs an answer that claims the change. It holds the amount, or it is constant although the store refused the write. Any position that changes with the initial number counts as a true answer.
- **Second cost.** A clamped debit that names no amount and leaves no record needs a declaration, since it has the runs of a counter that saturates.
- **The last form.** A counter that saturates by a guarded write, ignores its row count and gives a constant answer was still listed as reported. Since the closed proofs it is an anomaly, upwards and downwards, and also as `business`:
  it ends as in a serial order, and loses nothing from an ample start value. No code was changed for it, and `guardedDecrementThatIgnoresItsRowCountIsAnAnomaly` now guards it.
- **Test.** `ToleratedRaceTest.saturatingCounterIsDoubtedIfItsAnswerClaimsNoChange` and `saturatingCounterIsDoubtedUnlessItsAnswerClaimsTheChange`.
