# A counter that saturates was reported

- **Found by** the tester of verdicts, a model.
- **How it showed.** Two clicks raised a quantity from 9 to its maximum of 10, and both answers said 10. The report said that more was handed out than exists.
- **Cause.** `UnappliedAmounts` took every accepted request for a claim of its change.
- **Fix.** A request that changes only that key, and whose answer holds the stored value and no amount, raises a doubt. A run on another initial value shows which part of the answer is the stored value.
- **Cost.** A clamped debit that returns only the balance and leaves no other trace needs a declaration.
- **Still open.** The tester of fresh flows, a model, got the report again with an answer of "ok", with a subtotal, and with an added flag. The first has the runs of a clamped debit. No fix was tried.
- **Test.** `ToleratedRaceTest.saturatingCounterIsDoubtedIfItsAnswerClaimsNoChange`.
