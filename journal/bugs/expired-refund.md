# An empty lookup counted as "no refund"

- **Found:** by a model tester. A refunded duplicate became a `high` report when a catalog change, `retry`, a long `max_staleness` or a worker's outage made its replay run over 105 s later. A refund in a batch that arrived 15 s after `max_staleness` never withdrew its report.
  Another tester showed the same with a leader whose clock was 9 s ahead.
- **Cause:** The lookup returned only events, so a log that had expired or lacked a batch looked like one without a refund. Nothing kept a refund that had been found. The second replay ran once, by the leader's own clock.
- **Options:**

  | Option | Verdict |
  |---|---|
  | Only treat an expired log as unknown | Sound, but a real double charge behind a backlog or a missing catalog entry would end as an anomaly |
  | Pin the logs while the candidate waits | Pins caused the first collapse at full size |
  | Keep every outside call longer | Tens of MB/s at the peak, for a few lookups |
  | The assembling collector searches later | It lacks the parsers for reply ids, and its crash loses the search |
  | The leader searches in time, and stores the routes | Chosen, together with the first |

- **Fix:** Collectors state which receive times their logs cover. A search continues the previous one, and records a gap if the logs have passed it. The leader searches for each anomalous candidate that is still queued or kept after 65 s, and for up to 256 possible workflows, whose omission had cost the report of `ferrydeck`, and a worker gets that result with its job.
  The second replay waits until every live emitter has sealed `max_staleness`, or a possible offset has appeared. It goes by the cluster's time.
- **Cost:** One background thread on the leader decodes at most ten candidates per second. Past that rate, or 10,000 searches, an offset is unknown and the finding an anomaly until the race recurs.
- **Related:** [Gaps and instrumented callees](refund-in-a-gap.md), and [lost logs](refund-lost-in-a-restore.md).
- **Tests:** `WitnessLookupTest.expiredLogIsNoEvidenceThatNothingWasRefunded` and the two after it; `RecheckTest.queuedJobGetsTheCallsThatTheLogsHadInItsTime` and `secondReplayWaitsForTheBatchesOfASilentEmitter`.
