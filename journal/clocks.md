# Clocks

## Problem

Analysis must decide whether two accesses of one request are ordered, from the two accesses alone, with a context of at most 48 bytes
on average at any fleet size. Invented order hides a race. Omitted order only costs a replay.

## Options

`bin/bench clocks --seed 1` runs the same 500 call trees under each scheme: 15 to 40 hops, 30% of callers parallel, 8% of calls never
joined, 10% of callees working after the response. It checks 50,000 pairs against reachability. The rest of the context adds 24 bytes.

| Scheme | Mean (max) bytes at 40 / 400 / 4,000 services | Wrong pairs |
|---|---|---|
| Sparse vector per service | 114 (121) / 769 (802) / 4,173 (7,480) | 2,680 / 287 / 18 |
| Sparse vector per task of a request | 56.6 (198) at each size | 0 |
| Interval tree clock per request | 11.5 (41) | 0 |
| The same, if a callee knows that it will do nothing after responding | 6.1 (29) | 0 |
| Labels that list each callee's continuation as unjoined | 52.7 (205) | 0 |
| **Labels with implicit continuations** | **9.9 (40)** | 0 |

Interval tree sizes are computed from a bit-packed encoding that was not implemented; label sizes are real bytes. Per-request schemes
do not depend on the fleet size by construction.

Interval tree clocks are closer than expected, and win if a callee can return its whole id. An agent cannot know that, so each
response splits the id again. Labels were kept for a second reason: a path names an event, which replay needs to match calls.

## What failed

- **Explicit continuations.** A callee may work after it responds, so the first version forked a branch at every response and sent
  it back as unjoined. Nothing ever joins it. The context averaged 77 bytes and reached the cap after 64 sequential calls. The
  continuation now lives under a reserved step that every label treats as unjoined, at no cost.
- **Dropping the whole unjoined set at the cap.** It looked safe, since join events would restore the order. The property test against
  vector clocks showed that joins made *before* the cap had recorded no event and were lost. A label now keeps its first 64 branches and
  treats all later ones as unjoined.
- **Comparing unjoined sets by equality at a join.** After joining a sibling that left a sub-branch open, the parent lists `2.4` where
  the next child lists `2`. Ordinary parallel calls were marked inexact.
- **A join's target.** The trace order ordered everything after a join event, but not that event itself.

The last three were found by the first two runs of `CausalOrderTest`.

## Physical time

Each probe applies the smallest correction that it proves necessary, not the midpoint of its round trip. Processes that share a
correct clock then keep their exact order, where the midpoint would add up to half a round trip of error to each.

## Cluster time

Collectors at first only measured the spread of their clocks, and emitters added it to their uncertainty. That was sound for a steady
skew, but 50 ms of uncertainty is longer than most requests, so nearly every order was in doubt. It was unsound after a jump: an emitter
that had probed since accounted for half of the spread, and one that had not for none of it.

| Option | Why not |
|---|---|
| Follow the fastest clock | One clock that is an hour ahead moves the cluster |
| Follow the oldest collector | The same, if that one is wrong; and collectors that start together need a tie-break |
| The median of the system clocks | It steps by tens of milliseconds whenever a collector joins or dies |
| **The median of the corrected clocks, within 100 ms of the system clocks' median** | |

Latency is measured between monotonic clocks, and offsets travel beside it, so a correction does not invalidate the minimum filter. An
emitter now also counts its own recent corrections, and a peer's drag, as uncertainty.

A restarted collector at first stopped waiting for its peers 2 s after it started. On a busy machine it had not joined the cluster by
then, and gave its own wrong time to the emitters that connected, which stayed up to 20 s off for 45 s. It now answers no probe until a
majority agrees with it, or 5 s after it has joined.

With collectors at -40, 0 and +40 ms and services within ±40 ms, through a preloaded `clock_gettime`, seed 81 of the fleet gave 29 of 29
bugs and no false report.

## Open

A handler that passes its response to another task and keeps working is treated as finished at the response. Labelling that exactly
would leave one branch open for every asynchronous handler, which is the growth that explicit continuations showed.

## An issue order that clock error hid

On separate machines, `subscription/after-response` was once `refuted` after 10 audited harms. The first guess was a trace assembled before its work
after the response had arrived. The saved findings exclude that: a witness whose access is missing is `inconclusive`, and this one said "No schedule did harm
(4 tried)". That is the verdict of a plan without an issue order, where both serial orders are references. The traces were not saved, so the cause is inferred.

An issue order required the first response to precede the next request by raw timestamps. A client sends that request sooner than two machines' clocks agree.
`IssueOrderTest` reproduces the lost order with a 5 µs overlap under 10 µs of uncertainty.

| Option | Decision |
|---|---|
| Assume the order whenever uncertainty allows it | Rejected: two simultaneous requests would get an arbitrary reference, and a false report |
| Accept it if the next request read the first one's write | Built |
| Otherwise `inconclusive`, always | Rejected: most such pairs are harmless in either order |
| Otherwise replay under each possible order, and stay `inconclusive` unless all are harmless | Built |
