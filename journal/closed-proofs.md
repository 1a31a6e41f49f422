# Reporting from a closed list of proofs

## The problem

No fresh corpus set had been free of false reports: the first scores of the six sets were 197 of 225 bugs with 32 false reports. Each was patched with an exception,
and the oracle grew from 5,400 to 12,578 lines. The exceptions saved only the flows that they were written for, and cost bugs in suites that they had not seen.
More than half of the false reports came from the owner's intent, which no run shows. The printed advice was unsafe too: declaring the named keys `business` made 7 of 8 correct flows reports.

## The design

A lasting difference is a fact, and becomes an anomaly. Only a short list of positive statements makes it a report. `comparison` names candidate cycles, `proof` tests each against the statements,
and `ranking` scores what is left. The alternative, another round of exceptions, had failed six times.

## Scores

`bin/score-corpus` on sets 1 to 6: 225 bugs, 543 correct flows and 32 accepted races, all model-labelled. **The proofs were narrowed on these flows, so these are no first scores.**
A trial lacks production's record, so gate 4 is assumed. The trials come from live runs of this design, except for 52 flows, mostly of set 5, that keep those of the earlier oracle and so lack some experiments.
Three bugs leave no trial, because their seeds cannot be derived.

| Policy | Reproduced | Confirmed | Correct flows reported | Correct flows with an anomaly | Accepted races reported |
|---|---|---|---|---|---|
| `reporting: declared` | 222 | 16 | 0 | 79 | 0 |
| `reporting: proven` | 222 | 117 | 0 | 79 | 0 |
| `reporting: likely` | 222 | 203 | 13 | 66 | 16 |
| Every key declared `business` | 222 | 123 | 0 | 100 | 16 |
| Only `duplicate_effect` | 222 | 16 | 0 | 79 | 0 |
| Only `lost_write` | 222 | 64 | 0 | 79 | 0 |
| Only `oversell` | 222 | 27 | 0 | 79 | 0 |
| Only `stale_for_good` | 222 | 14 | 0 | 79 | 0 |

No policy clears a bug. The invariant and the rejected outcome have no row, since the corpus declares no invariant and holds no decision.

Live runs of sets 1 to 4, with gate 4, on an overloaded machine and before the last narrowing: 132 of 135 bugs reproduced, 79 confirmed, no false report, and 28 anomalies on 383 correct flows.
One bug was `refuted` because only a sequential pair of its requests became a candidate.

Two targets are missed. 70% confirmed is out of reach of these statements: the rest are exceeded upper limits, inserts after a check, write skew and effects of another amount,
and each has a correct twin with the same runs (`adoverdelivery`, `duplicateorderreview`, `danglingwatcher`, `lateadjustment`). One anomaly for ten correct flows holds for sets 1 to 5 (34 of 463),
and not with set 6 (45 of 80), whose correct flows were written to race.

## What failed, and how each proof was narrowed

| First statement | Counterexample | Narrowed to |
|---|---|---|
| Lost write: any word of the client's request in the cell | 5 of 27 accepted races: peak gauges and lists of recent items | A number must be added, not assigned. An element needs other code that processes its collection |
| The same, for text | An `updated_by` column beside a lost view count | No serial order may end with that text, or the overwriter does not mean to change the field |
| The amount must be an argument | The commonest lost update, a constant credit of 25, was an anomaly in the integration tests | Any amount above one. One run on a number that is 10,000 larger tells an addition from a maximum or an average |
| A requested amount is added | From zero, a maximum looks like an addition (2 accepted races) | A serial order must show a sum, or the same run decides |
| The cell decides an effect | `rewoundcheckpoint`: the next relay restores the checkpoint | The write is not lost if each request, sent again, is idle after a serial order and restores the cell. Without the condition that the cell does not accumulate, this lost a real debit |
| Any cell of the overwritten key | `idleagent` with `business`: the differing field is one that the victim never wrote | The victim must change that cell when alone |
| Duplicate effect: more calls on one route for one account | A loser that pays the regular price. Six corpus bugs had this shape, and so would a soft spending limit | Equal calls, or equal requests. Two of the six are oversells instead |
| The same | Two requests that each refund their own charge | No duplicate follows another effect of its request, unless the request makes it alone too |
| A later job moves more money | A soft advertising limit that is billed by use | The check must not be a counter |
| Stale for good: any write after a stale read of another key | A subscription to a deleted listing, a session after a reset | The cell repeats a value of its source, has a time to live, or is filled by a read-only request |
| Proofs on the order of an array's elements | A recency list, a rotation | Only anomalies |

The first score of set 7 had two false reports, and each narrowed a proof. Neither change costs a confirmed bug in the recorded trials of sets 1 to 6.

| First statement | Counterexample | Narrowed to |
|---|---|---|
| Oversell: a number is a status code unless it is additive | `campaignoverrun`: `least(budget, spent + amount)` is not additive, so the spend was taken for a single-use mark | The request must store the same number or nothing from two other initial values. One nearby value was not enough: close to the limit, it is capped too |
| Lost write: the cell decides an acceptance | `crawlerbucket`: a token bucket without a time to live has the same commands as stock that loses a decrement | A refusal with status 429 proves nothing, here or in an oversell. HTTP defines it as a limit on a rate. Status 503 was included at first, but services also send it for business refusals, as a quarter of the fleet does |

The other option for the bucket was to require that the refused request would write something else. It was rejected unbuilt: a stock service's endpoint often writes nothing but the stock.
A limiter that refuses with another status is still reported.

An independent test then found a third. Both requests make all their writes, and the result of the last one makes a caller answer `200 {"ok":false}`. With equal writes, a request counted as accepted whatever it answered.
An oversell's clients and a lost write's victim must now get their solo answer, apart from values that a store returned. That costs one of the 117 recorded proofs, `layawaycredit`, whose answer has a counter plus a constant.
Exempting all numbers would keep it, but `{"ok":0}` is a number too.

A net amount that matches no serial order is not proven. Without a declared amount field, a soft limit with a charge and an automatic top-up both have it.

Deleting the rule for missing writes let the count of work clear a workflow that nobody completes. A cell now counts work only if the run adds an event to it.

## Cost

Median runs in a bug's largest trial, search included, in sets 1 to 4:

| Result | Bugs | Earlier oracle | Now |
|---|---|---|---|
| Duplicate effect | 12 | 15 | 17 |
| Oversell | 17 | 19 | 18 |
| Lost write | 43 | 30 | 36 |
| Stale for good | 10 | 32 | 38.5 |
| Anomaly | 48 | 19.5 | 25.5 |

So a report needs no fewer runs than before. The readers' probes that show "for good" and the severity dominate, and the severity's could follow the report.
An anomaly's counterfactual is a serial order that has already run, and only a trial's best anomaly gets the ranker's probes. Anomalies are now reproduced and minimized, which questions were not.

Anomalies also make the queue slower. These are three alternating runs each of `bin/fleet verify --services 40 --seconds 20 --seed 77 --timeout 120` on an idle 32-core machine. No run drained its queue or gave a false report.

| Commit | Bugs reported, of 34 | Slowest report, s | Replays left |
|---|---|---|---|
| `3e4ec1ee` | 34 | 62, 63, 64 | 40, 40, 36 |
| `26d2825e` | 25, and 9 anomalies | 123, 101, 102 | 124, 144, 157 |

The other changes between those commits were not separated. In the same comparison, ingestion had 529, 685 and 721 thousand events per CPU-second before and 688, 549 and 507 after (`bin/bench ingest --warm-up-seconds 60 --seconds 15`; Kafka 663 to 745).
The agent added 94, 122 and 54 µs before and 85, 73 and 91 after (`bin/bench agent --warmup-seconds 30 --rounds 5`, still compiling in five runs).

The module has about 11,400 lines, of which 250 came from `replay`. The proofs have about 1,170 and the ranker 90. The rest masks noise, names cycles and finds repairs, which anomalies need too.
