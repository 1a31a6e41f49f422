# One row with many callers stopped the fleet's ingestion, or filled a heap

- **Found by** a model tester, with `cases/limits`. With 200 endpoints at 5,000 accesses/s, 416,271 of 1,431,488 events were sampled out, and 4 of 6 lost updates on other keys had no finding.
  With 400 endpoints at 800 accesses/s, a heap of 512 MiB filled, and the collector was ejected repeatedly.
- **Cause.** N callers gave 2N² classes. Each published a witness per second, kept 20 of them, and pinned the log until its first offer. No table had a total limit.
- **Fix.** [Each caller has a signature with a sampled partner](../hot-row.md), conflicts per access have a budget, and every table has a limit. Each limit leaves an `incomplete` finding, a `shed` count or a logged count.
- **Also fixed.** A counter with over 256 callers got an `incomplete` finding although it has no conflict. All unsent tallies of a signature went into one offer, without a limit.
- **Cost.** Past 32 callers or code locations, pairs of two busy sites are sampled. A recurring class of a pattern with over 256 classes has a witness less often.
- **Test.** `HotRowTest`, `WitnessBudgetTest`, `RetentionTest.classesPastTheBudgetAreCountedAndAnotherPatternKeepsItsClass`, and the cases `limits/hot-row`, `limits/many-callers` and `limits/race-on-hot-row`.
