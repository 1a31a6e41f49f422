# A leader with one core admitted 10 candidates per second

- **Found:** at [the fourth peak](../peak.md#the-fourth-peak). Real bugs waited minutes for their acceptance, while the sandboxes were 72% idle.
- **Cause and fix:** Its quotas stayed at their minimum, and cache fills used those of real anomalies. [A leader on one core](../leader-throughput.md) has each cause, and the figures.
- **Test:** `LeaderLoadTest`, `BulkRoutesTest`, `JobOrderTest`, and `WaitingAssemblyTest.onlyTheFirstOfferOfAStaleCheckIsSentBeforeItsBatchIsDue`.
- **Cost:** Any other first offer waits up to 0.5 s for its batch, and a command among others up to 20 ms.
