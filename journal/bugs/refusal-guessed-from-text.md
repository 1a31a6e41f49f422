# Correct code was reported because a refusal was guessed from text

- **Found by:** model testers (`s96`, `result-code`, `edit-counter`, `replaced-profile`), and the list of known false reports (a stored status that is a number or inside a document).
- **How it showed:** A cached geocode was an "oversell". So was a sale whose loser gets the code -1. A lost count of edits was a lost write of the setting beside it.
- **Cause:** Another id from a third party counted as a refusal. A code with the digits of a store's reply counted as data. Any replaced cell of a key could carry the proof for the one that was really lost.
- **Fix:** A branch that no serial run takes, followed by another output than alone, is a reaction: see [the design](../contention-branches.md). Ids in a stub's reply are data.
  A request that passes on the earlier one's value, in its answer or in a call, has adopted it and is not refused. A cell that a serial order replaces too is not lost, in the oracle and in the checker.
- **Test:** `RefusalByBranchTest`, `ComparisonRewriterTest`, `ComparedValuesTest`, `ClaimCheckTest`.
- **Cost:** Sandboxes also record boolean tests, null tests and caught exceptions. A certificate holds no branches, so the checker cannot repeat that clause.
