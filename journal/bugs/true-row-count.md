# A guarded UPDATE that returns its row count is reported as an oversell

- **Found by** the second tester of fresh flows, a model.
- **How it shows.** In `guardedtruth`, two requests pass a check, run `level + 1 WHERE level < 5`, and return the row counts 1 and 0. The level ends as 5, but a `high` report says that more is handed out than exists.
- **Cause**, from reading the code. `UnappliedAmounts` finds the amount in the winner's response, and does not check whose write applied.
- **Fix.** If the store refused a write, the response of that request must claim the change. A 0 in place of its amount is no claim, so the verdict is `inconclusive`.
- **Cost.** An oversell whose response has both a success message and the row count needs a declaration.
- **Limit**, from reading the code. A row count inside a sentence is not recognized. No [proof](../closed-proofs.md) holds for it, so it is no report (`ProofsTest.doesNotProveAGuardedUpdateThatReturnsItsRowCount`).
- **Test.** `ToleratedRaceTest.guardedUpdateIsReportedOnlyIfItsAnswerIgnoresTheRowCount`, and the group `alarms/true-row-count`.
