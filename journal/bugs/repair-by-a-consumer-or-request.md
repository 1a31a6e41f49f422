# A race was reported although a consumer or a request undid it

- **Found by:** a model tester, on `a593721b` (checkouts-4 and -5).
- **How it showed:** A stale cache or a lost total was replaced within seconds by a consumer or a scheduled request, and an oversell was compensated by a saga or a gateway. Each was reported, and stayed so.
- **Cause:** Only jobs and readers counted as repairs. Nothing looked at production's later writes of the key.
- **Fix:** Collectors keep an example of each writer. If one could undo the harm, the worker waits for it and searches the logs. A repair, or a search that comes too late, leaves an anomaly. [The decision](../later-repairs.md) has the options.
- **Tests:** `RepairingWritesTest`, `ExampleServiceTest`, `OffsettingCallTest`, and the groups `finds/checkouts/repairs` and `finds/checkouts/compensations`. `finds/checkouts/unrelated-evict` shows that such a consumer alone hides no bug.
- **Cost:** Those reports come up to 64 s after their race, without a preview before then. One whose wait ended before `max_staleness` is replayed up to twice more. The leader queries the writers of each suspicious candidate that it still keeps after 65 s.
