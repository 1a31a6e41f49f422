# A correct deep flow was undecided because its queues multiplied the schedules

- **Found by:** a model, replaying `layered-debit/caller-lock` at depth 30.
- **How it showed:** The flow, which `16e159c7` refutes, was `inconclusive` after 164 s: "The first 33 schedules did no harm, but the requests have more".
- **Cause:** An anomaly is cleared only with every service live. Three queues then had live consumers, so their publishes conflicted, although those consumers only increment a counter.
- **Fix:** In a slice, a queue does not order its publishers if every delivery of the run uses only inert keys.
- **Test:** `InertQueueTest`. The same candidate is `refuted` after 8 schedules.
