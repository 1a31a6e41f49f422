# Work that a reactive worker batches was taken for no work

- **Found by:** a model tester, on `a593721b` (checkouts-7).
- **How it showed:** Requests fed a `Sinks.Many`, and its worker flushed after 5 s by `bufferTimeout`. A double charge through it was `refuted`, and a stale cache that it evicted was reported.
- **Cause:** Such a worker's operations were recorded nowhere, and only voided a replay that met one. No run lasts 5 s.
- **Options:** Firing the worker's timers at once would also fire its timeouts, and misses a periodic flush. Voiding every replay that feeds a worker would hide all races of a service that batches its metrics. Both were rejected by reading.
- **Fix:** In a replay, feeding a shared worker is a [side effect](work-outside-the-trace.md), so a run that does it more often than every serial order is not cleared. In production, the worker's store commands are recorded as a job, which makes it an untested repair of the keys that it writes. Its calls still carry no context, so a watched callee's request remains a trace that a replay can run.
- **Tests:** `BackgroundSubscriptionTest`, `finds/checkouts/sink-workers`.
- **Cost:** A conflict between the worker and a request is now listed, as `inconclusive`.
