# Blind set 9

## Problem

Sets 1 to 8 have guided changes to the detector, so they no longer measure it. Without the proxies, their requests also pass few processes, while a real order passes many.

## How it was written

A model wrote and labelled the flows, so they are model-labelled. It read the corpus's README, `verify`, the shared code, set 8's helpers and the openings of three of its files,
and the one-line descriptions of the earlier flows. It read no product module or design document, and never ran the flows with Raceproof attached.
It did read the entries on sets 7 and 8, whose first scores name two proofs and a few flows that defeated them.

| Groups | Clients call | Bugs | Correct |
|---|---|---|---|
| `tenders`, `allocation`, `digital`, `workshop`, `dropship`, `treasury`, `trade` | Through four proxies, with `--vary pass-through` | 26 | 69 |
| `carts`, `loyalty`, `pickup`, `pricing` | Directly | 12 | 39 |
| All | | 38 | 108 |

The split was fixed before any score, and [the corpus's README](../corpus/README.md#set-9) has its commands. All flows but one have endpoints in two or more services.
The 14 of `trade` run on Spring Boot. One correct flow has a job, and no bug does. There are no accepted races. `Labels` holds the labels and each bug's harm.

The first draft passed its audit, but a comparison with the descriptions of sets 1 to 6 showed that many of its flows repeated an earlier mechanism, such as WATCH after the read or
FOR UPDATE in autocommit mode. 22 bugs and 20 correct flows were replaced. The new bugs include SKIP LOCKED in a lookup, a cumulative acknowledgement, offset paging,
and a version that restarts with its row. No name occurs in an earlier set. Common patterns, such as a guarded update or a check before an act, still recur.

| Option for depth | Result |
|---|---|
| More services with logic of their own | Not built. The harness has ports for six, and the proxies already exist |
| Every flow behind the proxies | Rejected. The set would no longer measure short call chains |
| The proxies for some groups, selected by `--groups` | Chosen. The same option splits a run into shards |

## Checks of the labels

All ran without Raceproof, on four cores of a shared machine.

| Check | Result |
|---|---|
| `--audit-only` with the split above, twice | Every bug violated its invariant in at least three of four trials, and no correct flow did |
| `--serial --vary pass-through` | No violation. It exempts no bug |
| `--serial` with the requests of each stage reversed, one trial | No violation |
| 30 trials with random start times, and random delays of up to 50 ms before `Context`'s store accesses and calls | No violation in the 3,240 trials of correct flows. Every bug had at least seven |
| The status codes of two contended trials | No flow passes because all its requests are rejected |

The last three used a temporary copy of the harness. Its delays did not reach Hibernate's statements.

## Limits of the labels

- Nobody but the author checked them. The audits sample interleavings, and the others were only reasoned about. No process or store fails in a trial.
- Some correct flows refuse a request that every serial order would accept, and lose nothing: `freshestlast`, `partnerexchange`, `uploadquota`, `earlybirdtiers` and `detachedterms`, for example.
  `doorstepcash` and `taxcertificate` charge and then refund, and `casebreak` may open a case early. The labels assume that an owner accepts these.
- `kioskcoalescing` is correct only because its service has one process.
- `surchargestamp` needs its edits in the second of the row's last change, so it does harm less often on a slow machine.
- Sleeps widen the race windows, the proxies have no logic, and the services share one database and one Redis.

## First score

`a5d37089` ran once in four shards of eight cores, beside other runs, and every queue drained within 22 minutes. [Accuracy](../docs/accuracy.md#flows-written-without-sight-of-the-detector) has the totals.
Two fixes followed it: one for [a counter's start value](bugs/ambiguous-counter-seed.md), and one that this score prompted.

| Clients call | Bugs | Reproduced | Reported |
|---|---|---|---|
| Through four proxies | 26 | 24 | 8 |
| Directly | 12 | 10 | 3 |

| Missed bug | Verdict | Cause |
|---|---|---|
| `draftrebuild` | **`refuted`** | [A blocked statement counted as later](bugs/blocked-statement-taken-for-later.md). Fixed since |
| `pagedincrease` | **`refuted`** | Not examined. An `UPDATE` pages by `OFFSET` in a subquery, and the recording shows none of its rows, which may leave the seed without them |
| `cumulativeack` | `inconclusive` | The seed had two rows with one primary key |
| `prepaidlookup` | `inconclusive` | The recording lacks a column |

None of the 23 anomalies on bugs was a vetoed or unwitnessed proof at its end: no proof covers them. Under `likely`, the correct `smallchargetab` and `keyescrow` would be reported.
