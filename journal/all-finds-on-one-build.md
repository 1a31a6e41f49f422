# The testers' first cases on one build

Each case had run once, after its own fix. To find regressions, 144 of the 149 ran on `fcc82b30`, with the testers' original harnesses. The five of `limits` and `leader` need idle cores, and did not run.
Five to eight ran at once on four saturated cores, for 65 minutes. Their durations add up to 4.8 hours, and the longest took 433 s.

| Result | Cases | Which |
|---|---|---|
| Passed at once | 134 | |
| Showed a bug that is listed as open | 5 | `newcomer/scarce-stock`, `newcomer/timeout-remedy`, `connectors/array-oversell`, `clients/redis-message-link` and `clients/rabbitmq-message-link` |
| The harness failed, and a second run passed | 3 | `slices/views`, `slices/moved-check` and `proofs/stale-lines`. In each, its own audit found that a pair of requests had lost no update |
| Failed beside other cases, and passed alone | 1 | `history/last-zone-samples` allows 70 s for four restarts and 20 proofs. On saturated cores, the first report came after 39 s and then one every 3 s, so ten races were `pending`. In the second run, the first came after 18 s and the last after 47 s |
| The original harness cannot pass | 1 | `rollout/interrupted-pull` waits until the cache holds two interrupted downloads, which is the bug. The harness in `cases/finds` counts the requests instead, and passed |

No case showed a regression.

## Open bugs that got a failing test

The cases and tests that were added for [open rows](bug-status.md) each failed once. Three attempts did not show their bug:

| Row | Attempt | Result |
|---|---|---|
| L5 | A simulated log that grows faster than the scrubber reads | The collector stored only 5 MB/s, which is below the scrubber's rate |
| F14 | A refund by `GET`, whose callee no batch names either | It failed because a `GET` offsets nothing, not for the limit of 512 batches |
| U26 | A lost update through a JSON array index on PostgreSQL | It was reproduced as an anomaly, so not every such race is `inconclusive`. `JsonFieldsTest` shows only that the field is not seeded |
