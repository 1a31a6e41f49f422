# Lost updates were `benign` because of repairs that never happen

- **Found by:** model testers (`activation-job`, `daily-job`, `visit-time`, `cleared-checkout`).
- **How it showed:** A job that activates a card once, or refills budgets once a day, "repaired in time". A page that stores its visit's time "detected" lost points. A checkout's lost item had "no effect after max_staleness".
- **Cause:** Each test accepted something that resembles a repair. A job's probe starts from its example's state, with a work item that production has consumed. Any write to the cell's key counted as a recovery.
  A later request that empties the cart made the cell agree, although it copied the difference into an order.
- **Fix:** A job that reads and changes data which no actor writes must reach the key in a second run on its own final state. Otherwise the race is an anomaly. So it is if a stub names the entity and the job may change that stub's state.
  A reader must restore the cell, or have other data from which to derive it.
  A difference lapses only if the later request creates no new one.
- **Rejected:** Doubting every job that changes its own state would doubt all that use a lock row or count their runs. Fresh ObjectIds for a repeated request would have fixed one case and left the rule wrong.
- **Test:** `ShownHarmTest`.
- **Cost:** One experiment for such a job. A job that follows a stored cursor now gives an anomaly. The recorded corpus scores as before.
- **A work list from a stub** (fixes-22): A job that only read its list from another service was still trusted. That service may list an entity once, so any stub that names the entity now gives an anomaly. No flow of the recorded corpus changed.
