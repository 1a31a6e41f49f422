# A job that repairs a key without naming it was not probed

- **Found by:** a model tester, on `73bf7f3c` (frameworks-2 and -3).
- **How it showed:** A Redis cache was reported as stale for good, although a job runs `FLUSHDB` every 15 s, or increments the generation in its keys' names.
- **Cause:** Only jobs whose recorded accesses have the pattern of the differing key were looked up, and an empty lookup counted as no repair.
- **Fix:** A flush, and a job's script that lists or flushes keys, records a deletion of `*`. Collectors keep a job with such an access, or with a `KEYS` or `SCAN`, as a reader of every key with that prefix, and the oracle runs it. `IndirectRepairs` also looks up the jobs that write a *selector*: a key that the actors only read, and whose value is in the differing key's name or content. Such a job is a repair only if a reader then uses another key or replaces the value, so a job that merely makes readers fail is none.
- **Rejected:** Giving `*` to every script with a computed key. A library's jobs have such scripts, and one that cannot run would turn every report on its Redis into an anomaly.
- **Tests:** `IndirectRepairTest`, `ExampleServiceTest`, `ImplicitAccessIT`, `ScriptKeysTest`, and the cases `flushdb` and `cache-generation`, which are both `benign`.
- **Cost:** Up to three more lookups of readers for a difference that nothing else repairs. An older agent records no access for a flush.
