# A refusal that shows only in a stored value

- **How it showed:** Two requests take the last unit, an `INCR` admits one, and one line stores `confirmed` or `rejected`. Both clients get the same reply. An independent test got a `high` report, with and without a slice.
- **Cause:** A proof requires that no request reacts to contention, and that was decided from code sites alone. A conditional expression has one site.
- **Options:** Any stored value that no serial run has would include the race's own result, such as a remaining stock of -1 on a receipt. Numbers and documents cannot be told from such data.
- **Fix:** It is also a reaction if a line stores the same text for two actors in all serial runs, and another text under a key that only its actor writes. The recorded trials of sets 1 to 6 score as before: 116 confirmed of 222.
  The checker was left as it is, so it would accept such a claim, but the oracle makes none. A numeric status, or one inside a document, is still reported.
- **Deep form:** `deepstoredstatus` stayed a report until [the validation](stubs-decide-a-proof.md) replaced the cut. Its proof was cut below the caller that stores the status, because the callers' record also compares only code sites and replies.
- **Test:** `ProofsTest.doesNotProveAnOversellWhoseLoserStoresAnotherConstant`, and the group `sliced/stored-status`, whose local case was reported before the fix.
