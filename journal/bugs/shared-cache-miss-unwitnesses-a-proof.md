# A real deep race was not witnessed

- **Found by:** two runs on many machines, where about one deep bug in six stayed an anomaly: "production's record does not show" one order of the proof.
- **Wrong guess:** clock error. One machine reported 16 of 16 bugs with 4 ms more uncertainty, and 10 of 10 with 25 ms. A larger uncertainty even hides this bug, because no time then contradicts the run.
- **Method:** [a run on 17 machines](../peak.md#unwitnessed-proofs-on-separate-machines) exported its anomalies' bundles, whose candidates were then proved again on one machine. Two proofs were unwitnessed.

| Case | Cause | Fix |
|---|---|---|
| A near miss: B read after A's write | None. The verdict was right, and the harmful occurrence was still queued | |
| A lost update. Both checkouts had also missed one price cache in a caller | A schedule does not count a fill, so it follows its miss at once, and the second request hits. The checker took that for a reversed read before a marked step, and the second fill for an omitted write | On a key that is not blamed, a read counts as recorded if it has its recorded result, or finds what its own process stored after its miss in production. That fill may be absent |
| The same candidate: "one of them always waits or stops earlier" | A run takes an actor's parallel branches one at a time. The estimate of production's order gave each step the latest time so far, so a slow sibling moved B's read behind A's write, and the search spent 4 minutes on wider scopes | Steps before an access of the race take at most that access's time |

- **Rejected:** counting fills, which shifts every segment between a hit and a miss. Ignoring all reads of parallel branches, which this case does not need and which weakens the gate.
- **Tests:** `WitnessGateTest.acceptsAReversedReadOnlyIfItsActorHadTheSameValue` and `OperationOrderTest.slowParallelBranchDoesNotDelayAnAccessOfTheRace`. Both failed before. The candidate is now `observed`.
- **Open:** if the miss is loaded by a call other than `GET`, that call is an omitted action, and the proof is not witnessed.
