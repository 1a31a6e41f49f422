# Recovery at an unchanged load

## Problem

"Fresh data first" after a map change had run only in the simulation, and the failover benchmark had one controller, no zones, and traffic whose analysis costs a tenth of a deep checkout's.
`bin/bench failover` now runs six faults on real processes, and reads from the collectors' timelines when each window was decided. Each cell below is **one run** on an otherwise idle 32-core AMD EPYC virtual machine.
Faults lasted 30 s, after 45 to 50 s of load, so the logs were short.

## What the benchmark had to learn first

- **Repeated templates show nothing.** With 15 collectors at 1.2 million events/s, an analysis thread was 5% busy, and `16e159c7` recovered from a zone's loss, a slow collector and a destroyed one without sampling. Deep checkouts at 960,000 events/s on nine collectors showed every bug below.
- **A healthy window ends 2 to 5 s before its decision**, because the slowest of 4,800 checkouts per second still holds a key. The first criterion, 3 s from the window's end, failed without any fault. It now counts from when the last access in flight was batched.
- **A paused zone is not a lost zone.** A zone that is cut off keeps acknowledging its own emitters, and that backlog is what hurts at its return. So each zone is a network namespace.

## Steps

`159dbba4` has the provisional shards, and none of this entry's changes. The second build adds the backlog's pipeline, the grouped maps, the test of the CPU and the pacing of the replay, which were not measured apart.
The third also leaves provisional shards out of the decision to sample. It has others' changes too, which made its analysis three times cheaper, so its gain is not that change's alone.

| Fault | Measure | `159dbba4` | Second build | Third build |
|---|---|---|---|---|
| Lost zone | Its last collector leaves the map after | 8 s | 2 s | 3 s |
| | Latest window after the return, from its end | 24 s | 5.5 s | 5 s |
| | Events sampled out | 16.8 million | 4.4 million | 0 |
| Slow collector | Ejected after | 12 s | 8 s | Not run |
| | Returns | 10 s later, still slow | 5 s after the fault | Not run |
| | Events sampled out | 5.3 million | 1.7 million | Not run |
| Destroyed collector | Events sampled out | 1.6 million | 1.7 million | Not run |

The second build's sampling was a surprise. The first guess for the zone was the cost of its late accesses, but a destroyed collector has none and sampled as much. See [the bug](bugs/map-change-started-sampling.md).
[The collector's manual](../docs/collector.md#failover) compares the third build with `16e159c7`.

## A returning collector's backlog

| Option | Verdict |
|---|---|
| Into the replay, as the review proposed | Rejected by reading. The replay goes oldest first, so the backlog would come last, and the shards keep its partners for only 136 s |
| A third pipeline, which counts as a replay | Chosen. It starts at once, and no new window waits for it |

It applies only to a collector that was outside the previous map. After a stall of all collectors, the watermark has passed nothing, and their backlogs stay in order.
A replay's round was first recognized by its age alone. After a stall of 8 s that also matched new rounds, which would then have been paced. It must now precede what its sender has reported as processed.

## A starved CPU, or a costly key

Ejecting a collector helps if its machine is slow, and does harm if a key is costly, because the key moves on together with a rebuild. These options were judged by reasoning, not by runs.

| Option | Verdict |
|---|---|
| Eject the collector whose analysis is furthest behind | Rejected. It cannot tell the two apart |
| A fixed minimum for the thread's share of a CPU | Rejected. On a machine that all collectors share, nobody would pass probation |
| Compare with the share of the peers' analysis threads | Rejected. Short tasks are rarely preempted, so an idle peer shows a whole CPU on a saturated machine |
| Compare with a thread that spins on the peers, on request | Chosen. Both sides measure a busy thread, and a healthy cluster pays nothing |

## With deferred classes

The benchmark has its 30,000 recurring harmless classes again. Each row is one run on a 32-core virtual machine.

| Build and run | Result |
|---|---|
| Before and after [the bounded backfill](backfill.md), on 15 collectors | No answer. The machine was saturated, and the generator fell behind its schedule during the warm-up |
| After it, `lost_zone` for 45 s on nine collectors | 12 s of incomplete windows, normal windows 1 s after the return, no sampling, and an exact ledger. **225 planted conflicts were not leased by the end.** At the 100th second, the lookups' threads used 7.4 cores, and the analysis 1.5 |
| With the early receipts too, six faults of 25 s | **No result.** It used 27 cores on average, and was stopped after 600 s. Prompt recoveries would have ended it in about 470 s |

The nine lookup threads were equally busy, and planted conflicts became slow from about the 80th second. Both fit [the searches for refunds](bugs/refund-searches-blocked-lookups.md), which begin after 65 s.
That is inferred: a profile on four cores of a flooded machine gave no recording. The searches have their own thread since.

`bin/fault-test --scenario clocks` had failed `nodes_recover` once at a load average of 150. It passed without a violation on four busy cores, and the earlier failure's cause is not known.

## Six faults in turn

The run without a result was repeated on `fcc82b30`, with each phase printed as it ends. Each row is one run with 80 s of warm-up and faults of 25 s, on a 32-core virtual machine.

| Load | Warm-up | Recoveries | Cores used |
|---|---|---|---|
| 960,000 events/s | 49 of 73 seconds incomplete, and windows up to 21 s late | **None within 60 s.** After the first four faults, the latest window still took 6 to 18 s. The fleet sampled after the zone's loss, and at twice the load the emitters buffered 56 million events. Stopped after 720 s | 24, and the host withheld 3.5 more |
| 480,000 events/s, with the fixes for the restores | Windows up to 3.5 s late | All within 6 s | 16, and 2.7 withheld |
| The same on `eb2d260f` | Up to 4.3 s late | All within 3 s | 16 |

So the earlier run had not hung: it was never normal, and waited 75 s after each fault, which exceeds 600 s in all. The passing runs have half of the benchmark's load, and **say nothing for the default one**.
At the full load, about 200,000 classes were deferred, against 15,000 to 40,000. After the warm-up, the largest consumers were these:

| Threads | Cores at 960,000 events/s | At 480,000 | Work, by a profile at the lower load |
|---|---|---|---|
| The searches of the log | 3 to 6 | 1 to 4 | Decoding batches, for one search after another |
| The generator | 4 | 2 | |
| The candidates' threads | 2 to 4 | 1 to 3 | Passes over all waiting classes at each tick |
| Garbage collection | 3 | 1 | |
| The analysis | 2 | 1 | |

The searches and those passes each cost more than the analysis, and neither was changed.

## What stands in the way

- **A rebuild takes tens of seconds.** The backfill was left unbounded at first, as it would gain only where deferred classes lengthen the log. At full size they did, so [it has a bound now](backfill.md).
- **A zone's windows are incomplete for about 14 s**, until its emitters have been silent for 8 s and are retired. That is the third promise, not a delay.
- **Saturated cores.** With nine nodes and the generator on four cores of a busy machine, and 120,000 events/s of templates, the build before these changes decided windows 3 to 8 s late for 70 s after a zone's return. That was not rerun.
- Planted conflicts from about the 80th second of the load took over 10 s to their lease in three runs of three with the third build, whatever the fault. None was lost. The cause was not examined.
