# A guarded UPDATE that returns its row count is reported as an oversell

- **Found by** the second tester of fresh flows, a model.
- **How it shows.** In `guardedtruth`, two requests pass a check, run `level + 1 WHERE level < 5`, and return the row counts 1 and 0. The level ends as 5, but a `high` report says that more is handed out than exists.
- **Cause**, from reading the code. `UnappliedAmounts` finds the amount in the winner's response, and does not check whose write applied.
- **Fix.** None yet.
- **Test.** The group `open/true-row-count`.
