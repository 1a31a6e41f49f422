# An invented counter value decided an invariant, and was shown as a fact

- **Found by:** a model tester, on a public shop (`counter-invariant`, `counter-values`).
- **How it showed:** Production took `reserved` from 2 to -2. The invariant `reserved >= 0` was checked on 1,016, and the finding said "ends as 1016 instead of 1018".
- **Cause:** A column that requests only add to is seeded with a placeholder. Only statements counted as its readers, and the oracle did not know which cells are invented.
- **Fix:** A trial lists the seed's placeholders. An invariant that names one neither proves nor clears, and the race is `inconclusive` with that reason unless another proof holds. Texts give the change from the unknown start value.
- **Rejected:** Searching for a start value that breaks the invariant proves nothing about production's value, and would be `inconclusive` too.
- **Test:** `UnknownInputTest`, `AliasContract.counterIsAPlaceholderUnlessItIsRead`.
- **Cost:** None measured. Only SQL seeds list their placeholders. The tables of a finding still show the invented numbers, after a sentence that says so.
