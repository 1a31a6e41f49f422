# Verdicts under irrelevant changes

**Problem.** Most false reports of the last testers came from what surrounds a race: a stubbed caller, a forwarding hop, an id in a reply, an expired log. The corpus had none of these, so its score said nothing about them.

**Design.** `corpus/verify --vary` adds them in the code that all flows share: see [the options](../corpus/README.md#variations). No flow or label changes, and each flow's audit still runs.

| Choice | Reason |
|---|---|
| Four proxies and a hop, for the clients' calls only | Five processes are the fewest that get sliced |
| A word is its id in base 36 | Flows keep their `long` ids and `bigint` columns, and the conversion has no branch in application code |
| The service adds the request id, not a proxy | It then passes the hop, and is in the reply that decides a refusal |
| `--sample 4 --seed 49` from each of the eight sets | 32 bugs and 32 correct flows, drawn before any result was known |
| One trial and one collector | A first attempt with four trials and three collectors had 66 signatures for the eight flows of set 1, and had decided 18 after three minutes on four cores. It was stopped, with no false report or cleared bug. Each word is an endpoint until a service has seen 32, so each trial has signatures of its own |
| One score after the deployment and the retries | Both replay the kept candidates, so two stages would cost twice |

## Scores

```sh
for set in 1 2 3 4 5 6 7 8; do
  corpus/verify --set $set --sample 4 --seed 49 --vary all --trials 1 --collectors 1 --drain-timeout 600
done
```

Each is one run, with two or three sets at a time on four shared cores of a busy machine. The flows are model-labelled. The final run has the same flows, which had prompted the fixes, so only the first is a first score.
The counts are those after the deployment and the retries. Those changed no flow's score in either run.

| | First: `a593721b` | Final: `aa576e60` with the change of `0af241ef` |
|---|---|---|
| Correct flows reported, of 32 | 0 | 0 |
| Bugs cleared, of 32 | 0 | 0 |
| Bugs reproduced | 32 | 32 |
| Bugs reported | 15 | 18 |
| Correct flows with an anomaly | 3 | 4 |
| `inconclusive` findings | 11 | 4 |
| Findings still pending | 14, in sets 5 and 8 | 0 |
| Searches that ended at 160 schedules | 43 | 0 |
| Sandbox runs | 25,980 | 16,105 |

In the first run, `flowerplan` did no harm in its twelve trials, and set 7 had a drain timeout of 400 s, which it did not reach.

The recorded trials of sets 1 to 6 have a proof for 15 of the 24 bugs drawn from them. The first run reported 10 of those and the final one 13. Neither reported another. Sets 7 and 8 have no such baseline.

| Bug | First | Final | Cause |
|---|---|---|---|
| `listing` | Anomaly | Report | [Probes failed on word ids](bugs/word-ids-in-probes.md) |
| `chargertariff` | Anomaly | Proven, but not witnessed | The same. In the final run, production's record did not show the order of two blind updates. That was not examined |
| `chargebeforeflush` | Not witnessed | Report | [A rollback beside a commit](bugs/rollback-beside-a-commit.md) |
| `flowerplan`, `pointsledger` | Not witnessed | Report | The first did no harm at first. The second was not examined |
| `snapshotundo` | Not witnessed | Vetoed | The validation takes the gateway's decline of one card for a reply that may depend on the order |
| `bankreturn` | Report | Anomaly | Its row's id is decoded from the request's word, so nothing shows that the row belongs to an entity. The first report rested on the fault that made the table's prefix an id |

The new anomaly on a correct flow is `shelfmove`, which had no finding in the first run. The `inconclusive` searches were [a fault of the schedule search](bugs/calls-sorted-before-commands.md).

Taking every long number in a key for an id would report `bankreturn` again. It would also make a day's total an entity's data, so it was not done.

## What the harness does not vary

Only clients pass the proxies, and these share no key, so no stub has a decision. SQL columns never hold a word. A retry replays kept candidates and bundles, so no first replay waits for the logs to expire.
