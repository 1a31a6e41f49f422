# A corpus of live flows

## Problem

Release 0.1.0 scored 100% on the fleet, yet reported correct code and accepted races in services that it had not seen. The fleet had no
readers, no accepted races, honest names and ordinary amounts, so a rule about names or magnitudes could never fail on it. The flows that
had broken earlier builds had not been kept.

## Labels

The flows are model-labelled. They were written from descriptions of failures and the names of the model scenarios, without reading the
detector's code. The audit decides whether a flow races: every bug and accepted race must fail it, and no twin may. The design's table
of consequences then gives the expectation. Where the table leaves the severity open (a shared code or number, a copy that only a page
shows), the expectation is `CONFIRMED`. A `BENIGN` trial also fails if its difference does not end in time; the SQL limiter, whose
window is only in its query, has no such check.

In three kinds the label follows the audit, although the table read literally gives a report:

| Flows | Why the table would report them |
|---|---|
| `fetch`, `fetch-row` and `queued-relay` with a dashboard | The work really happened twice, and its true record reaches a reader |
| `less-loaded/named` | Both requests get the answer that they get alone, but no order refuses anyone |
| `access-token/both-valid` | A surplus token reaches a response |

## Variation

| Option | Decision |
|---|---|
| Each scenario draws its own names and ids | Not built. Every new scenario would have to remember to |
| Rename recorded runs | Not built here. It tests the verdict, but not key patterns, pruning or the rebinding of readers |
| The platform renames at its boundaries: keys, documents, HTTP, messages and SQL text | Chosen. Each renaming is its own inverse, and service code and audits see plain names |

The members of sets and the field names of a few older hashes are not renamed, and in SQL only a fixed list of names is.

## Audit

`bin/fleet audit --corpus --seconds 16 --races-from 8` with seeds 11-14, each on Redis and on SQL (PostgreSQL; MariaDB for seed 14):

| Kind | Flows | Trials | Flows that did harm |
|---|---|---|---|
| Bug | 316 | 2,526 | 316 |
| Accepted race | 100 | 804 | 100 |
| Correct | 692 | 5,681 | 0 |

These are four variations of each of 277 implementations. With seeds 12 and 13, no flow's first harm came in an uncontended trial, so
none of the races is a serial bug.

## Failures and wrong guesses

- Two twins failed with status 500: the fleet's Lettuce adapter could not read a floating-point reply.
- One SQL bug seemed to do harm up to 4.8 s before the others. Its driver had started while a later one was still initializing
  Hibernate. Drivers now start together.
- The released oracle had missed a second payment or refund row, and an oversold row of ids, in other services. It reports ours. The guess
  was that it follows an amount from the request, so `receipt-row`, `full-refund-row` and `only-ticket` were added. It reports those too,
  also with `--plain`. These flows have the described shapes, but do not reproduce those misses.
- Likewise it does not report `sequential-puts`, `three-confirmations` or `buyers-and-return`, which follow false reports that were seen only once.
- Kafka is not covered. The fleet would need a broker on its class path.

## The released oracle's score

Release 0.1.0 ran `verify --seconds 15` once for each line, on a shared, saturated 32-core machine. It has neither severities nor `benign`,
so each report counts as `high`, and no `BENIGN` flow can pass.

| Run | Bugs reported | Bugs refuted | Correct flows reported | Accepted races reported | Open questions |
|---|---|---|---|---|---|
| `--corpus --seed 101` | 50 of 62 | 8 | 6 of 137 | 14 of 19 | 61 |
| `--corpus --seed 102 --sql postgresql` | 20 of 20 | 0 | 7 of 39 | 5 of 6 | 3 |
| `--seed 103 --rabbitmq`, flows with a queue | 4 of 4 | 0 | 0 of 13 | 0 of 0 | 5 |

Variation alone broke four flows of the original rows. `wallet/lease-expires` and `cashback/write-back` had balances near the epoch time and
were refuted. `subscription/after-response` was refuted with misleading names and a formatted time as its stamp. `cart/compare-and-set` was
reported with that stamp in Base64. These traits are the probable causes; they were not isolated. `shared-lookup` got one report for three root causes.

A seed's traits depend on the list of flows, which is that of commit 3cbaf6e for Redis and 73a9b05 for the others. Below, wrong
verdicts are bold, and a flow without an expectation is correct.

### Redis

| Row | Scenario | Verdicts |
|---|---|---|
| 0 | checkout | call-tree: no finding |
| 1 | stock | write-back (HIGH): reported; decrement: no finding; watch-retry: inconclusive; watch-once: refuted; script: refuted |
| 2 | cart | rewrite (HIGH): reported; **compare-and-set: reported**; hash-fields: no finding; set-members: no finding |
| 3 | payment | check-first (HIGH): reported; compare-and-set: inconclusive; claim: refuted; idempotency-key: refuted; refund: inconclusive; queued-refund: inconclusive; gateway-rejects: inconclusive |
| 4 | last-unit | check-first (HIGH): reported; compensate: no finding |
| 4 | gift-limit | check-first (HIGH): reported; compensate: no finding |
| 5 | points | rewrite (HIGH): reported; decrement: refuted |
| 5 | sequences | opposite-orders: no finding |
| 6 | cart-order | delete-last (HIGH): reported; remove-ordered: refuted; rename-first: refuted; getdel-first: refuted |
| 7 | repeated-create | check-first: refuted |
| 7 | repeated-cancel | check-first: refuted |
| 7 | confirmation | check-first: inconclusive |
| 7 | coupon | check-first (HIGH): reported; compare-and-set: refuted |
| 8 | transition | check-first (HIGH): reported; compare-and-set: refuted |
| 9 | withdrawal | write-skew (HIGH): reported; watch-both: refuted |
| 9 | transfer | display-only: refuted |
| 10 | wallet | read-before-lock (HIGH): reported; two-lock-names (HIGH): reported; **lease-expires (HIGH): refuted**; decrement: no finding; spin-lock: refuted; try-lock: refuted; fencing-token: inconclusive; external-lock: refuted; lock-service: inconclusive |
| 11 | gift-card | monitor-replicated (HIGH): reported; decrement: no finding; monitor: refuted; writer-thread: refuted |
| 12 | cache | stale-fill (CONFIRMED): reported; guarded-fill: refuted |
| 12 | stampede | miss-counter: inconclusive; read-only-post: refuted |
| 13 | listing | dual-write (CONFIRMED): reported; transaction: refuted |
| 13 | activity | presence: refuted; last-seen: refuted; last-order: inconclusive |
| 14 | parcel | two-consumers (CONFIRMED): reported; version-guard: inconclusive; one-consumer: refuted |
| 14 | history | either-order: refuted |
| 14 | allocation | script: refuted |
| 15 | invoice | publish-first (HIGH): reported; write-first: refuted; consumer-retries: refuted |
| 16 | quote | parallel (CONFIRMED): reported; compare-and-set: refuted; sequential: no finding |
| 16 | approval | chain: no finding |
| 17 | bonus | mark-last (HIGH): reported; claim: refuted |
| 18 | subscription | **after-response (HIGH): refuted**; compare-and-set: inconclusive; before-response: no finding |
| 18 | outbox | relay: no finding |
| 19 | event | check-first (HIGH): reported; sadd: refuted |
| 20 | cashback | **write-back (HIGH): refuted**; recheck: refuted |
| 21 | slots | count-first (HIGH): reported; watch: inconclusive; semaphore: no finding |
| 22 | webhook | overwrite (HIGH): reported; version-guard: no finding |
| 23 | fulfillment | check-first (CONFIRMED): reported; watch: refuted; countdown: no finding |
| 24 | closing | check-first (CONFIRMED): reported; compare-and-set: refuted |
| 24 | total | late-write (CONFIRMED): reported; compare-and-set: refuted |
| 24 | mirror | late-write (CONFIRMED): reported; compare-and-set: refuted |
| 60 | token-lock | **early-release (HIGH): refuted**; **blpop: reported**; lpop: refuted; **brpoplpush: reported**; spop: refuted; zpopmin: refuted |
| 60 | lease | check-first (HIGH): reported; claim: refuted; counted-election: refuted; write-then-verify: refuted |
| 61 | callback | **append: reported**; fields: refuted |
| 61 | nested-call | append: no finding |
| 62 | sequential-puts | replace: no finding; late-history: refuted; rewrite: no finding |
| 62 | three-confirmations | check-first: refuted; idempotent-charge: refuted |
| 62 | buyers-and-return | precheck: refuted; compensate: no finding |
| 63 | short-cache | **five-seconds (BENIGN): refuted**; **separate-expire (BENIGN): refuted**; **stored-deadline (BENIGN): refuted** |
| 63 | long-cache | ten-minutes (HIGH): reported; guarded-fill: inconclusive |
| 63 | generation-cache | key-suffix: inconclusive; reader-validates: inconclusive |
| 64 | rate-limit | **check-first (BENIGN): reported**; **rewrite (BENIGN): reported**; **sliding-window (BENIGN): reported**; increment-first: no finding |
| 64 | monthly-quota | check-first (HIGH): reported; increment-first: no finding |
| 65 | repaired-index | **dirty-set (BENIGN): reported**; **sweep (BENIGN): reported** |
| 65 | queued-index | one-consumer: inconclusive |
| 66 | views | **unread (AT_MOST_LOW): reported**; **dashboard (AT_MOST_LOW): reported**; **in-response (AT_MOST_LOW): reported**; increment: no finding; visitor-statistics: refuted |
| 66 | latency | **moving-average (AT_MOST_LOW): reported** |
| 66 | peak | **check-first (AT_MOST_LOW): reported**; watch: inconclusive |
| 67 | less-loaded | **named (AT_MOST_LOW): reported**; **unnamed (AT_MOST_LOW): reported** |
| 67 | rename | **version-count (AT_MOST_LOW): reported**; **two-editor-keys (AT_MOST_LOW): reported**; last-writer-wins: refuted |
| 68 | fetch | **byte-count: reported**; **byte-count-dashboard: reported**; log: inconclusive; log-audit-page: inconclusive; single-fill: refuted |
| 69 | relay | plain-receiver (HIGH): reported; deduplicated: inconclusive; dashboard: inconclusive |
| 69 | queued-relay | deduplicated: inconclusive; dashboard: inconclusive |
| 69 | payout-relay | idempotency-key: inconclusive |
| 70 | idempotency | store-last (HIGH): reported; claim: inconclusive; wait: refuted |
| 71 | paid-last-unit | check-first (HIGH): reported; reserve-first: no finding; logged-saga: inconclusive |
| 71 | bundle | compensate: no finding |
| 71 | hold | **restore (HIGH): refuted**; increment: refuted |
| 71 | completion | **loser-refunds (HIGH): refuted**; idempotent: refuted |
| 72 | shared-lookup | **check-first (HIGH): reported**; claim: refuted |
| 73 | large-balance | **rewrite (HIGH): refuted**; increment: no finding |
| 73 | deposit | ignored-conflict (HIGH): reported; late-watch (HIGH): reported; two-scripts (HIGH): reported; getset (HIGH): reported; retry: refuted |
| 73 | extension | rewrite (CONFIRMED): reported; compare-and-set: refuted |
| 73 | sweep | reset (HIGH): reported; subtract: refuted; getset: no finding |
| 74 | unit-coupon | **balance-page (HIGH): inconclusive**; unread (INCONCLUSIVE): inconclusive; getset: refuted |
| 74 | ledger-coupon | **statement-page (HIGH): inconclusive**; unread (INCONCLUSIVE): inconclusive; getset: refuted |
| 74 | echoed-stock | check-first (HIGH): reported; script: refuted |
| 75 | code-set | peek (CONFIRMED): reported; checked-remove: refuted; spop: refuted |
| 75 | code-list | **peek (CONFIRMED): inconclusive**; lpop: refuted |
| 75 | locker | unchecked (CONFIRMED): reported; checked: refuted |
| 75 | invoice-number | rewrite (CONFIRMED): reported; **read-back (CONFIRMED): inconclusive**; increment: no finding |
| 75 | entrant-number | **length (CONFIRMED): refuted**; append: no finding |
| 75 | scratch | shared-key (CONFIRMED): reported; own-key: no finding |
| 76 | get-or-create | overwrite (CONFIRMED): reported; clean-up: refuted; unreferenced-record: inconclusive |
| 77 | address | delete-then-push (CONFIRMED): reported; rename: refuted |
| 77 | handle | pipeline (CONFIRMED): reported; transaction: refuted |
| 77 | expiring-cart | rewrite (HIGH): reported; compare-and-set: inconclusive |
| 78 | session | rewrite (HIGH): reported; set-if-present: refuted; expire: no finding |
| 78 | access-token | both-valid: inconclusive |
| 78 | role | two-consumers (CONFIRMED): reported; one-consumer: refuted |

### PostgreSQL

| Row | Scenario | Verdicts |
|---|---|---|
| 25 | row | read-committed (HIGH): reported; version: refuted; version-once: refuted; for-update: refuted; decrement: refuted; guarded-decrement: refuted; serializable: refuted |
| 26 | first-order | check-first (HIGH): reported; two-services (HIGH): reported; unique-index: refuted; insert-ignore: refuted; upsert: no finding; parent-lock: refuted |
| 27 | order-count | read-committed (HIGH): reported; late-lock (HIGH): reported; serializable: refuted; parent-lock: refuted |
| 27 | credit | repeatable-read (HIGH): reported; serializable: refuted; parent-lock: refuted |
| 28 | empty-lock | for-update (HIGH): reported; parent-lock: refuted |
| 29 | eviction | before-commit (CONFIRMED): reported; after-commit: refuted |
| 30 | publish | before-commit (HIGH): reported; after-commit: refuted |
| 80 | versioned-copy | reader-trusts (CONFIRMED): reported; **reader-repairs: reported**; **reader-bypasses: reported** |
| 80 | expiring-copy | **five-seconds (BENIGN): reported** |
| 81 | fetch-row | **byte-count: reported**; **byte-count-dashboard: reported**; **log: reported**; **log-audit-page: reported** |
| 82 | view-row | **rewrite (AT_MOST_LOW): reported**; increment: no finding |
| 82 | peak-row | check-first (AT_MOST_LOW): refuted; greatest: refuted |
| 82 | rate-rows | **count-first (BENIGN): reported** |
| 83 | outbox-row | plain-receiver (HIGH): reported; deduplicated: inconclusive; dashboard: inconclusive |
| 83 | payout-row | unclaimed (HIGH): reported; claim: refuted; skip-locked: refuted; **idempotency-key: reported** |
| 84 | payment-row | skipped-update (HIGH): reported; **unread (INCONCLUSIVE): reported**; transition: refuted |
| 84 | refund-row | check-first (HIGH): reported; **unread (INCONCLUSIVE): reported**; transition: refuted |
| 84 | receipt-row | skipped-update (HIGH): reported; transition: refuted |
| 84 | full-refund-row | check-first (HIGH): reported; transition: refuted |
| 84 | idempotency-row | insert-last (HIGH): reported; insert-first: refuted |
| 85 | last-ticket | rewrite (HIGH): reported; guarded-increment: refuted |
| 85 | only-ticket | rewrite (HIGH): reported; guarded-increment: refuted |
| 85 | seat-number | max-plus-one (CONFIRMED): reported; redis-lock: refuted; unique-retry: refuted |

## Later scores

None of these is blind. A cell holds bugs found, false reports and inconclusive flows.

| Set | Shortly before `3f1b5bf6` | `5d920ddd` | `2fc1cd9a` | `733834c7` |
|---|---|---|---|---|
| 1 | 30, 0, 10 | | 30, 0, 13 | 30, 0, 9 |
| 2 | 30, 0, 19 | | 30, 0, 17 | 30, 0, 16 |
| 3 | 29, 0, 28 | | 29, 0, 17 | 28, 0, 18 |
| 4 | | 44, 1, 12 | 44, 0, 13 | 44, 0, 20, and 1 pending |
| 5 | | | 44, 0, 5 | 44, 0, 5 |
| 6 | | 35, 15, 45 | 39, 15, 51, and 3 pending | 39, 15, 48 |
| Fleet, 90 bugs, with open questions | 89, 0, 38 (seed 311) | | 88, 0, 39 (seed 321) | 89, 0, 39 (seed 321) |

Set 6's false reports are not the same 15 each time: `counterrows` appeared only at `2fc1cd9a`, and `rewoundcheckpoint` only at `733834c7`.
Those two runs had three wrong refutations.

**`order-count/late-lock`, fixed.** With seed 321 the request carries its id in another encoding. The reply of `SELECT ... WHERE sku = ? FOR UPDATE`
holds the id and the request does not, so the read counted as the actor's discovery of the contested key. It had waited for the other request's commit,
which made the pair ordered without a run. A read that is queried by an id cannot discover it. The bug was refuted in 2 of 3 runs of that seed before the
change, and found in 5 of 5 after it. The cause was derived from the code and the recorded statements: the one run with diagnostics did not fail.
Wrong guesses were clock uncertainty, the verdict cache and the choice of the witness.

**`minibarfolio`, open.** The harm occurred once at `2fc1cd9a`. Both replayed witnesses ran only serial orders, and appear to be harmless pairs of
the same endpoints, so the harmful pair was probably never replayed. The first guess, a wrong seed behind `HVALS`, has no support in the code. The next run found the bug.

**`rebatecursor`, open.** It was proven at `2fc1cd9a` and refuted at `733834c7`. The change between them does not apply to jobs. The cause was not determined.
