# An accepted outcome hid the other harms of its run

- **Found:** by the model tester of upgrades. A top-up lost money and granted a bonus twice. Once the duplicate bonus was accepted, the lost update had no finding, and an existing report of it became `fixed` on an unchanged jar.
- **Cause:** A run has one judgment, its highest-ranked violation. A rerun dropped the whole run if that was accepted, and a first replay knew no decisions and ended its search there.
- **Fix:** Every job carries the accepted outcomes. The oracle sets an accepted violation's cells aside, as it does for another signature's race, and judges the rest, also for differences that no cell shows. A first replay keeps an accepted outcome as its last choice and continues the search.
  A rerun also looks for the reported kind of harm in the accepted cells, since an invariant outranks a lost write on the same key.
- **What counts behind an acceptance:** a proven harm, and in a rerun also the reported kind of harm or a doubt. Counting every difference was not built: most runs with a double charge also have a second history line or another response,
  which the outcome's key already names, and each decision would bring up the next question.
- **Cost:** A sample of an accepted race runs all its schedules. A hidden harm is found at the race's next sampled occurrence, not at the decision.
- **Test:** `AcceptedOutcomeTest`. Only the two cases cover the path from the controller's decisions to the oracle.
