# A harm that was blamed on another key cleared a live bug

- **Found by:** a model tester (`moved-check`, `moved-check-sql`, `enclosing-race`, `unrelated-deploy`).
- **How it showed:** A wrong fix that checks the payment record instead of the order's status still charged twice, and was `fixed`. A lost deposit was `refuted` because the same requests sent a mail twice.
- **Cause:** The oracle named only the first violation of a run. If that was blamed on another key with a recorded conflict, the whole run was dropped as "another finding", whether or not one existed.
- **Fix:** The oracle excludes the cells of such a violation and judges the rest of the run. If nothing else is found, a first replay reproduces the other race unless the worker knows a report with its root cause.
  A rerun sets it aside only if its data and effects are disjoint from the report's and production read its key.
- **Rejected:** Always confirming the witness by the other harm skips the threshold and third-actor searches for its own key. An `inconclusive` verdict would appear for every harmless check in a handler that has a bug.
- **Test:** `ShownHarmTest.judgesTheHarmBesideAnotherRace`, `MovedCheckIT`.
- **Cost:** One more proof if a harmless witness of a handler is replayed before its harmful one, or on another worker.
