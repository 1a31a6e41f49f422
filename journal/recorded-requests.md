# Recorded requests under faults, at 06eb342d

A tester, a model, recorded clients' requests under random faults and checked the record with two checkers. Each workload ran once, on 32 cores at a load average of 126 to 214.

| Workload | Seed | Faults | Requests | Harmful races reported | Slowest report |
|---|---|---|---|---|---|
| Plain | 45205 | 26 | 13,694 | 45 of 51 | 79 s |
| A hot key | 61374 | 26 | 29,061 | 66 of 68 | 266 s |
| Five nodes | 67954 | 31 | 16,250 | 46 of 52 | 49 s |
| Slow responses | 71022 | 25 | 18,335 | 32 of 36 | 159 s |

All 174 timely races were reported. The other 18 misses were `incomplete`, for late or unsealed batches. None of 33 correct flows was reported.
The record shows nothing of SQL, brokers, clocks, overload, privacy or upgrades.

## Leads, not repeated

- With five nodes, one acknowledged batch was on fewer than two disks. One log was corrupted between the batch's sending and its acknowledgement, and another was truncated 7 s later.
  Probably both faults hit it. Its segments had expired, so that is unconfirmed. The ledger counted all events as analyzed.
- With the hot key, one candidate had waited 359 s for one of two sandbox slots.
