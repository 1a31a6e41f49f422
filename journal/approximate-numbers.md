# Approximate numbers

## Problem

Blind set 8 had four reports on accepted races, and set 7 one, all from the lost write. The proof held for any cell that decides a request. A frequency cap, a sampling counter and a token bucket do that,
and their owners accept a lost change. Exempting status 429 had fixed one flow and not the kind.

Two of the four had other causes. `bidpacing` lowers a multiplier by an amount that looked exact on a large number. `pickprogress` overwrites a percentage that it never reads, and the value happened to equal an argument.
Once that was no addition, its time to live made it a stale copy.

## Narrowings

Each is a statement about runs. The costs are confirmed bugs in the recorded trials of sets 1 to 8 (320 bugs, 62 accepted races, all model-labelled), where 174 were confirmed before.

| Earlier statement | Narrowed to | Counterexample | Cost |
|---|---|---|---|
| The number decides a request | It is the client's amount or an assigned value. Otherwise it never expires, and decides an effect, is a stock or limits records | `bannercap`, `inspectionsample` | 0 |
| The change equals an argument | The request also reads the number, or every request adds its own argument in a serial order | `pickprogress` | 0 |
| Any amount above one that a large number gets too | Zero gets it too, or refuses the request | `bidpacing` | Live only |
| A stale value with a time to live is a copy | The other request invalidates it | `pickprogress` | 0 |
| A quantity ends below zero, unlike in a serial order | No request takes it there alone, from just less than its amount | A budget whose check is `remaining > 0` | Live only |

The two marked ones need a run that earlier trials lack. Such a run can only refute the proof: if the cell's encoding cannot be edited, the proof stands. The checker does not repeat those two. It verifies the first from the claim's probe runs.

One live run of set 8 at `c0987267`, on nine cores of a machine at a load average of 60 to 190, ended after 33 minutes with 21 findings pending. All four flows were anomalies, and no correct flow or accepted race was reported.
25 bugs were confirmed, as in a run of its bugs before the change. `entitlement` and `rentaloverdue` kept their proofs but lacked production's record, while `crosslisted` and `pricecache` were new.
So the two live narrowings cost nothing in that set. They were not measured on sets 1 to 7. The shallow fleet (seed 77, 8 services) lost only `total/late-write`, as described below.

With every key declared `business`, the recorded trials of sets 1 to 6 report none of their 543 correct flows. Set 8's report one of 148: `creativerotation` overwrites a last-served key without reading it.

## What each remaining clause gains

Each row removes one clause, on the same trials.

| Clause | Bugs that only it confirms | Accepted races that it decides |
|---|---|---|
| An assigned number | 3 | 0 |
| A count that decides an effect | 1 | 0 |
| A stock | 0 | 0 |
| A count that limits records | 0 | 0 |
| An amount that no request states | 2 | 0, with the run from zero |
| A total of the requests' amounts | 2 | 0 |
| Status 429 proves nothing | 0 | 1: `crawlerbucket` would be reported |

## Where the goals conflict

A stock that loses a decrement of one and a token bucket without a time to live are one program. Dropping the stock clause would cost nothing in the corpus, whose requests nearly all state an amount above one,
and `crawlerbucket` would then need no status. But `stock - 1` after a check is the textbook lost update, and the fleet's `stock/write-back` has it whenever its amounts are one.
That must be confirmed with nothing declared, so the clause stays, and with it the rule on status 429. A bucket that charges a cost above one needs that rule too.

The clause on records was written for the fleet's `last-ticket`, which was a wrong guess: that race is at its limit, so the count ends as in a serial order, and it is an anomaly with and without the narrowing.
The clause stays for a count of booked seats that loses a booking below its limit, which an independent test had.

The same holds for a budget that only overlapping requests overdraw, and for a statistic that sums the requests' amounts. They have the runs of a balance and of a deposit, and are still reported.

A refusal with `Retry-After` is now temporary too, since HTTP defines it so whatever the status. That changes no score of the recorded trials. No further narrowing can exist for these three designs:

| Design | The bug with the same code | What a narrowing would have to read |
|---|---|---|
| A quota that counts down, never expires and refuses with a plain 403 | A stock that loses a decrement | What the units are worth. A refill is no sign, since stock is refilled too |
| An approximate sum of the requests' amounts | A balance that loses a deposit | Whether anybody relies on the sum. Requiring a reader that decides by it would drop each `low` lost write, and any deposit whose spending was not recorded |
| A budget that only overlap overdraws | A wallet that is checked and then decremented | Whether the overdraft is collected. A recorded job or request that reacts to it already withholds the proof |

Renaming the keys turns each design into its bug, and every run, probe and production record stays the same. A proof reads nothing else, so it reports both or neither, and the bugs must be reported with nothing declared.

`last-ticket` and `only-ticket` stay anomalies for the same reason. A count at its upper limit that loses an increment, beside one row for each request, is also a permanent frequency cap with a table of impressions.
The clause on records already reports that cap below its limit. Extending it to the limit would add the caps of one ("show this once"), which never race below it, so it would gain two bugs and a new kind of false report.

An oversell below a faulty caller was at first left a report, and is [now an anomaly](order-dependent-stubs.md).

## Failures

- Requiring only that the request reads the number lost the fleet's `total/late-write` in six of six variations. A total that is recomputed from its lines is never read. The recorded corpus was not scored between the two changes, and has two such bugs.
- The first clause on records took any key. An independent test's frequency cap with a trimmed list of impressions was then reported, so lists, streams and expiring keys are no records. A cap with a table of impressions still has the runs of a ticket sale.
- A stated amount of one cannot mark a quantity. Every request of the corpus carries `amount=1` by default.

## The checker on recorded trials

Running the checker's statements on every proof of the recorded trials found one disagreement, `crosslisted`. Each of its requests checks a flag of its own and sets both, and the checker wanted one cell to decide every refusal.
It now needs a refusal in each serial order, and one that reads the cell. That confirms one more bug.

The checker's test of an exact count was looser than the oracle's: any probe that ended at zero was a stock, and any write to another key a record. It now needs a probe that keeps zero and takes from a large number,
or one that rises from zero beside a record that neither expires nor is a list. It still does not look for the request's own word in that record, because it decodes fewer encodings than the oracle.
