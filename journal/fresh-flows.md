# First scores of fresh flows

Each set is model-labelled. The verdicts' tester, a model, wrote it before reading the oracle, and ran it once.

| Commit | Correct flows | False reports | Races found |
|---|---|---|---|
| c3d7ece6 | 36 | 1, `high` | Not kept |
| e537fb2b | 38 | 1, `high`: a retry that counts its conflicts | 12 of 12, four of them only `low` |

In the second set, 12 further correct flows had an `inconclusive` finding.

Two further testers, both models, read the newest changes first and aimed their flows at them.

| Commit | Correct flows | False reports | Races found |
|---|---|---|---|
| 409db34c | 34 | 5, all regressions | 4 of 4 |
| After cf9eae51 | 39 | 6 | 6 of 9 |

No fresh set has been clean yet.
