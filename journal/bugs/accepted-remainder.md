# An accepted outcome kept a fixed report open

- **Found:** by the model tester of verdicts. An idempotency key ended a double charge and left a duplicate history line. The owner accepted that, and the report stayed `confirmed`.
- **Cause:** A rerun took any likely anomaly for the report's harm, and knew no decision.
- **Fix:** A rerun gets the accepted outcomes, and continues its search past one that is not the reported outcome. Changing the verdict on the controller would have been
  wrong, because the search had stopped at that outcome.
- **What failed:** That alone left the report open. The rerun's outcome also named the stored charge id, because each serial order got its own recorded receipt for one
  idempotency key, so it was not the outcome that production showed. A key now has one receipt in all runs of a plan.
- **Before the acceptance:** The report stayed `confirmed` with its old text. A rerun that stops at another outcome without a proof has shown neither the harm nor its absence, so the report is now `inconclusive` and names that outcome
  (`FindingLifecycleTest.rerunThatShowsOnlyAnotherUnprovenOutcomeConfirmsNothing`).
- **Cost:** A rerun's job carries the accepted outcomes' ids.
- **Tests:** `ProvenCausesTest`, `RepeatedKeysTest`.
