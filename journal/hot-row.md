# A hot row with many callers

## Problem

A model tester sent the brief's 5,000 accesses/s to one row through 200 endpoints of correct code (`GET`, 10 ms, `INCRBY`). A site includes its endpoint, so that
made 20,000 signatures and 76,000 classes, each with a witness per second. The analysis thread fell 30 s behind, and the whole fleet sampled. With 400 endpoints
and 800 accesses/s, the waiting witnesses filled a heap of 512 MiB. [The bugs](bugs/hot-row-callers.md) have the details.

Callers cannot simply be left out of a class. One caller may charge after a read that the others ignore, and [an earlier round](caller-sampling.md) rejected that for this reason.

## Options

| Option | Verdict |
|---|---|
| One signature for the code, with a class for each caller, as for caches | Rejected by reading. The controller keeps a history for 128 classes of a signature, so the 129th caller would share one backoff with the rest |
| Each caller keeps its first few partners | Rejected by counting. Each of 33 shards would choose other partners, so a hot *pattern* would still have most of its pairs. A pair that is replayed once and never recurs also leaves its caller untested |
| The first 256 pairs of each shard are kept | Rejected for the same reason: 33 × 256 |
| A signature for each caller, whose partner is any caller of that code | Chosen. It is equal on all shards, recurs as often as the caller does, and has few classes |

The same rule applies a second time to code locations, because 200 services with their own code on one row have as many pairs. There the partner is known only by its access types and locks.

Three kinds of pair keep their own signature, because they are few and the likeliest to be real: a site with itself (a double submit), two rare sites, and the first pairs, so
that code with up to 32 callers is analyzed as before. Rarity is relative to the group's mean. An absolute threshold would have called every site rare on a shard that sees few of a pattern's conflicts.

## The other costs

| Cost | Before | Now |
|---|---|---|
| Finding an entry's code path during a scan | A linear search, so quadratic in the overlapping callers | A hash table |
| Conflicts per access | Up to 256 | 16 per list on average, and as many again with a rare site |
| Two rare sites with over 256 busy ones between them | Not paired | Paired |
| Witnesses of a recurring class | One per second, at about 60 µs each on a hot key | Down to one per 10 s, on a pattern with thousands of classes |
| Classes of a shard, waiting classes, witnesses and tallies | No limit | [Limits](../docs/pruning.md#limits), each with a count or an `incomplete` finding |

The first version charged the budget for every pair that it examined. A plain counter would then have used it up and got an `incomplete` finding without having any conflict, so only conflicts are charged.

The second version charged each conflict once. Its thread was 12% busy in one run, but fell 10 s behind in another on a saturated host, where slow requests overlap more. A profile put two thirds
of the time in conflicts and a quarter in building witnesses. A conflict with a sampled partner now counts as 8, and a witness no longer decodes the up to 512 writes that it does not use. The two changes were not measured apart.

## Results

All processes of a run shared four cores of a virtual machine whose load average was about 75 on 32 cores. Each row is one run of `cases/limits`. The tester's runs of `16e159c7` are in [the bug's entry](bugs/hot-row-callers.md).

| Case | Version | Result |
|---|---|---|
| `hot-row` | Second | Nothing sampled. Six lost updates on other keys were reported after 5 to 11 s |
| `many-callers` | Second; final | No ejection in either. The largest heap of the final one had 218 of 512 MiB after a young collection |
| `race-on-hot-row` | Second | The lost update was reported after 32 s, and the double bonus reproduced after 50 s. **Two more runs sampled**, and lost the update in a declared gap. One of them ran beside a test suite |
| `race-on-hot-row` | Final | Nothing sampled. 12 s and 39 s |
| `hot-row` with 400 endpoints and 30 ms of work | Final | **Failed.** 16% of the events were sampled out, all in the load's first minute, and one of six races was lost. After that minute the thread took 20% of a core and kept up |

## What remains

- A harm that needs two particular busy callers is found only if that pair is sampled. The pattern's `incomplete` finding says so.
- The first minute costs the most, because every class is new and the code is not compiled yet. On starved cores the fleet then samples.
- 200 callers still give about 2,500 classes of correct code. Two sandbox slots need a quarter of an hour for them, and some are shed. New code is replayed first.
