# Checking a proof independently

## Problem

Four proofs of 0.1.0 were invalid: a mutex seeded with two tokens, a "lost" write that its overwriter had read, an order violation between two
requests that did not overlap, and "no serial order allows this" beside an identical serial column. Each was visible in the bundle, and nothing read it.

## Comparing raw runs

The hard part is noise. Clocks and random values come from the recording, so most values repeat, but database ids, in-process counters and thread names do not.

| Option | Verdict |
|---|---|
| Compare whole keys raw | Any row id makes "differs" vacuous and "counterfactual is clean" false. It rejected the counterfactuals of 16 of 88 reports |
| Take the oracle's masked values | Not independent |
| Mask by format | The rule that made 0.1.0 take a balance for a time |
| Mask words that occur in only one run | Small counters collide by chance. Not built |
| The certificate names fields; a word is masked where a repetition of the run has other words | Chosen |

Two masks are needed. The suspect is compared with the references under its repetition with the *same* inputs, because masking clock-dependent values would hide a
lost extension of a deadline. The counterfactual is compared under its repetition with *other* clocks and random values, because a run that waits draws other values.
The proof already needed both runs.

The first version took the second mask from the suspect too. It passed 53 bundles, but a stale cache fill breaks it: the suspect holds the seed's constant stamp, while the
counterfactual and the reference hold counter values 66 and 52. That is now a test.

## Seed

The checker cannot decode commands, since that code belongs to the stores. It has each access's value summary, and can search replies and pre-images for a RESP string.
The first plan, "no initial read contradicts the seed", is wrong: an unrecorded writer can separate two initial reads, so one match must suffice. In SQL, different queries
see one row, so one match suffices for the whole database. That is weak. Constraints and placeholders stay with the stores, and nothing proves that two keys held their values together.

## Schedule

Only orders of which the clocks are certain are enforced. The scheduler is stricter, but must break some uncertain orders, and repeating its tie-breaking would not be independent.

This found a fault in 1 of 88 proofs (`order-count/late-lock`). A waited for B's row lock, and B's stubbed reply had followed A's commit in production. With no other move, the scheduler
released the reply and recorded no doubt. The bug is real, and the schedule is not allowed. The gate was first placed after the search, where it would have lost that bug. It now
sits inside the search, which continues after a rejection. Each rejection costs a whole reproduction, hence the limit of eight. One that a later proof supersedes is logged and not counted.

## Results

Bundles came from `bin/fleet verify --flows BUGS --twin-copies 0 --seconds 15 --export-bundles DIR`.

| Set | Accepted |
|---|---|
| Seed 1, Redis, PostgreSQL and corpus rows, before certificates had fields, repetitions and declarations | 69 of 88: 16 counterfactuals compared raw, 2 that needed a declaration, and the scheduler's fault |
| Seed 2, Redis and PostgreSQL, first mask | 53 of 53 |
| Seed 3, 14 flows with the gate on, first mask | 14 of 14 bugs reported |
| The bundles of seeds 2 and 3, rerun with the final checker | 67 of 67, and no rejection on the way |
| A bundle of 0.1.0, rerun | Reproduced on its build, and not on the fixed one |

The two rejections that needed a declaration were of bundles checked with none. No bundle came from Kafka, RabbitMQ, MySQL or gRPC; the queues were Redis's.
