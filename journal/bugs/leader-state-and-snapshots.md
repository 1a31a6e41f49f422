# What a leader's snapshot blocked, and what its successor lacked

Model testers and the review of the fourth peak found these.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Verdicts and `status` waited for a snapshot | No command was applied while the signatures were encoded | They are copied, and encoded beside later commands. With 50,000 on one core of a busy machine, commands wait 0.1 to 0.6 s of the snapshot's 0.5 to 2.7 s | `StateDeterminismTest` |
| Coverage forgot 90 of its 120 seconds with the leader | Collectors report only 30 | State format 5 keeps the totals | `LeaderLoadTest.decidedSecondsOutlastTheirLeader` |
| A new leader took every group of callers for new code | Only an accepted offer made a representative | So does the offer of a class that is queued or has a verdict | `CallerSamplingTest` |
| A leader on a shared CPU kept its role | It could not tell starvation from its own load | [It compares its CPU with a follower's](../leader-throughput.md#a-starved-leader) | `CpuMeasurementTest`, `TransferPolicyTest` |

- **Cost:** A snapshot briefly doubles the signatures' mutable parts on the heap. A comparison takes one core of a follower for a second.
- **What remains:** Reports are still encoded while commands wait. A representative that never recurs is not learned, and `deferred` starts from 0 in each term.
