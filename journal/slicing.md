# Slicing deep checkouts

## Problem

[Races inside deep checkouts](deep-checkouts.md) were not reported. Each run executed both checkouts with every service that shared a key, and the search reversed every cache fill and log trim.
On 32 idle cores, `1ed453c0` started 96 JVMs at depth 15 and 156 at depth 30 in 40 s, and reported neither of two lost updates.

## What makes slicing hard

A stub replays its recorded answer, which is right only while its inputs are the recorded ones. The suspect run is production's own, so its stubs are right. The serial references are not, and neither are
the schedules that a refutation needs. A stub also [keeps production's order](../docs/replay.md#schedules-that-production-could-run), so each further stub removes schedules. A proof needs those orders,
and a refutation must not rest on them. No single slice therefore serves both verdicts, and a witness tries [several scopes](../docs/slicing.md#scopes).

## Options

| Option | Result |
|---|---|
| Only the contested key makes a service live | Rejected. Two writes to a row and its copy in two services are each atomic, so both signatures are refuted. A check in a sibling, which both requests pass, can also make a lost update harmless. Both are scenarios of `SlicedCheckoutIT` |
| Every shared key is relevant, but only the contested one is reversed | Rejected for the same two scenarios, and it leaves most services live |
| Classify the other keys from their recorded commands | Chosen. At depth 30 with two bugs, 7 processes run. The classes are closed, and a run that contradicts one makes the key coupled |
| Always enter at the smallest subtree, and widen on any changed response | Rejected for proofs. A refusal reaches the root, so each level costs a process start and the references again. The bundle would also lack a caller that later gets the fix |
| Always run the paths from the roots | Rejected for refutations: a cache fill then costs 5 to 11 process starts. With the subtree alone it took 0.3 to 1.6 s and at most one start |
| Paths for proofs, subtrees for refutations, and subtrees for proofs below long chains | Chosen |

## What each change gained

Single runs on four cores of a machine at load 10 to 60, so the figures are proportions. "Deep" is a tree of plain JDK services with fan-out 3, at depth 30 with two bugs.

| Change | Before | After |
|---|---|---|
| Inert keys | Deep: 15 to 21 live services, no report in 300 s | 7 live services, a report in 82 s, before steps became cheap |
| The relaxed order stops at its first harm | The checker rejected each such proof, after its reproduction on fresh processes: about 17 s each | No rejection |
| A single key with recorded results for all others | A cache in the service that also writes the stock: 30 to 53 s per job, which judged both bugs again | 0.5 to 1.0 s |
| No third actor for an inert key | A trimmed log: 10 to 12 s per job | Its pair alone, about 1 s |
| Proof below a long chain | Fleet at depth 30: an oversell through 7 callers was still in its experiments after 2 minutes | The subtrees' proof took 19 s. The two runs through the callers were not timed alone |
| An anomaly runs beside a weaker job of its sites | On 32 cores the second bug waited behind a witness without an anomaly, beside six idle slots | Not measured end to end |

Production's order runs first in the recorded scope, because any other schedule turns a recorded cache miss into a hit, and the checker then finds a write that only production made. It was not measured alone.

With one bug and one slot on four busy cores, the sandboxes had used 48 CPU-s at the report at depth 40 (8 processes), and 57 at depth 5 (5 processes). The second figure includes a twin's job that ran first,
so the pair bounds nothing about one proof.

## Checks

| Run, on four busy cores | Result |
|---|---|
| Row 90 at depth 8: `unguarded`, `ignored-conflict`, `caller-retry`, `caller-monitor` | Both bugs reported, no false report, queue drained |
| Its two bundles, both cut below callers, 50 copies each in one `raceproof replay` | 100 of 100 reproduced. Both are cleared on the fixed build, whose fixes are in the second caller |
| Eight flows of corpus set 7 that cross services | 3 of 3 bugs, no false report. None needs more than three processes, so none was sliced |

## Wrong guesses

- I took the checker's rejections for a fault in the outside order, and traced its edges for three runs. They came from the relaxed scope, which ignores those edges by design.
- A process was first live for one route only. A sibling that took a lock in memory on one route then never released it on the stubbed one, and the run hung. Every direct call to a live process is now live.
- Stubs were compared between actors by route. Two instances of a service have two ports, so symmetric checkouts looked different and tried the subtrees first. They are compared by the callee's site.
- Dropping a cache fill from the search's conflicts shifts the operation counts by which schedules are named. The scopes that must be exhaustive therefore do not count the commands after a miss.

## What remains

- Slicing starts from five processes. With 15 hops in three processes, a lost update ran whole, with over 160 steps, and the checker twice rejected its schedule for an outside order. The cause was not found.
  An untested guess: a step's key has its process and methods but not its endpoint, so the scheduler may take one hop's write for another's. The checker matches steps by their paths.
  A second guess: a cache hit where production missed shifts those paths, so the checker may take one call for the next. One attempt to reproduce it failed
  (`bin/fleet verify --services 15 --depth 15 --processes 3 --flows stock/write-back`): whole replays took over two minutes each on shared cores, and the bug was still `pending` after 180 s, with 60 jobs queued.
  A limit on live entries would slice such traces too, but would also change long chains and retry loops, on which it was not tested.
- A twin that refuses a request needs every service after the refusal, because that request has no recorded reply there: 18 to 21 processes in the fleet. If production refused both, nothing shows the final charge, and the twin is `inconclusive`.
- A lock in a sibling's memory ended as `inconclusive` after 160 schedules in the feasible scope. It is never reported.
- Two bugs in one checkout are coupled, so each one's job runs both paths, and the oracle judges the other's harm too.
- A bundle that is cut below a long chain cannot show a fix in the third caller or above. Keeping the whole traces would need their minimization, which runs every caller.

## Documents are no cache fills by themselves

Any stored document used to count as a loaded value. A duplicate check that stores a document was therefore omitted, and the lost update behind it was reported against a serial outcome that the check makes impossible (`sliced/document-guard`).
A fill must now store a value that it read or returns. A cache of composed documents therefore makes its service live; that cost is not measured. Running each omitted fill once with a hit would be exact, and is not built.
A fill that [returns no value](order-dependent-stubs.md) now runs before a proof.

## Values that a caller computes from its counter

Nearly every handler counts its requests by one, so a slice exempted those counters, and `deepcomputedcopy` was `refuted` without a single interleaving. Coupling the counter of every caller would reverse seven more keys in each search.
Only the handler in which a differing word of the stored value first appears can have computed it, so only its counters are coupled. The case is then an anomaly.
The first version of the case was found even before the fix, because its writes also reversed the order of its requests, which has a witness of its own.
