# Acknowledgements during a failover

## Problem

At [the peak](peak.md), the loss of one collector of 36 stopped ingestion for good. The thread that acknowledges batches also judged every waiting witness against every window defect,
and encoded and decoded the defects for each peer. Late emitters make defects, so the more it fell behind, the more work it had.

A failover needs no late emitter to start that. The seals are discarded with the epoch, so until the replay ends every emitter has a defect.

## A generator that shows it

Earlier generated traffic had 356 signatures, one or two key patterns per service and no access in flight. `bin/bench failover` adds 30,000 recurring classes, 20 more patterns per service and
two accesses in flight per seal. It leases only 20 jobs per second, kills a collector, and later cuts off all 2,500 emitters for 25 s.

On a machine with a load average of about 100, the former build with five collectors was already sampling in the warm-up. After the kill, it fell from 141,000 to 1,200 events/s and stayed there.
Seven of eight stack samples of the acknowledging thread were in judging, listing defects or scanning the queues. **The new build also collapsed on that machine,** at a load average of 150, where its threads waited
8.6 times as long as they ran. Neither run compares anything.

## Options

| Option | Result |
|---|---|
| Pause after judging, for nine times its duration | The former mitigation, which is kept. One pass still blocked the thread, and the pause is at most 3 s |
| Judge a witness only when a defect of its windows changes | Not built. Every poll moves the coverage, and a late emitter's defects widen with each batch, so most witnesses would be judged anyway |
| Move only the judging to a worker | Not built. Assembly was the larger part of the thread in a live profile, and it judges traces against the same defects |
| **Run the whole candidate pipeline on its own thread, and the views on two more** | Chosen. The pipeline is unchanged, because it gets a scheduler and workers of that thread |

Two things had depended on there being one thread:

- A view proves only that its own epoch's collectors hold a trace. A lookup now carries its view's epoch, and fails if the map has changed on the way.
- A witness must pin the log while it waits for the other thread. `RetentionTest` stalls that thread for twice the retention.

## Each change

| Change | Measure | Before | After |
|---|---|---|---|
| Index defects by key too | Comparisons for 1,000 witnesses and 2,500 defects of other keys | 327,500 | 0 |
| One encoded reply for all peers | Encodings for 36 requests, each with an earlier start | 36, by reading the code | 2 |
| A deferred class pins only its last offered witness | Log that a map change reads after 240 s of one recurring class, with a retention of 45 s | 244 s | Under 60 s |
| A deferral lasts at most 5 minutes | The same, 310 s after a class that never recurs | 314 s | Under 60 s |
| Halve the replay's rounds in flight while new batches lag by 0.7 s | Longest acknowledgement in the simulation, with shards that take 30 ms per task | 1.76 s | 0.20 s |
| | The same with 50 ms | 3.32 s | 1.47 s |
| Pause a replay for three times the time of each round | Not measured by itself. With all changes, a rebuild took 4.6 to 4.8 s against 4.3 to 4.7 s | | |

The threads' gain was measured only together with these. [The manual](../docs/collector.md#failover) has the runs. With eight collectors on an idle machine, **the former build did not collapse**:
it only needed longer to recover. The total CPU time was the same, so the work has moved rather than shrunk.

## The second peak: the shards' thread

With these changes, a second run at full size stalled again, with the acknowledging thread 25 to 35% busy. A profiler that was started on single collectors probably triggered it, but all collectors had refused in pulses before that.

One task analyzed everything up to the watermark, and rounds were confirmed behind it. After a stall of N seconds, the busiest shard took nearly N seconds, during which no round was confirmed, so the watermark stalled again.
The wrong guess was that only a rebuild makes long advances: pacing the replay treated that case alone. The first peak's lag of 1 to 7 s before its fault may have been the same loop.

| Option | Result |
|---|---|
| Confirm a round on receipt | Not built. Nothing would bound the queue of a slow shard |
| Slices, and backpressure as soon as a backlog exists | Not built. Every stall makes a backlog, so the loop would remain |
| **Slices of 50 ms, and no yielding past a backlog of 30 s** | Chosen. In the simulation, with a shard that is 90% busy and one stall of 2.5 s, the longest acknowledgement fell from 1.1 to 0.11 s |

The simulation shows a delay, not the lasting collapse. Slices add no capacity, and the busiest shards' threads were 80 to 89% busy at 22,000 to 24,000 checkouts/s.
Their profile is flat: 57% of an advance finds conflicts, 12% looks for earlier checks, and 10% appends and links.
Under a lasting overload of the shards, findings can now be 30 s later than before.

Searches for examples took 1,872 of that run's 16,386 samples. They now match each distinct template once, with an unmeasured gain.

## What a map change reads

The aim was that it never reads the log that only deferred classes retain. **That is not met:** the log is bounded instead, at about 7 minutes.

| Option | Result |
|---|---|
| Skip the old part entirely | The surviving collectors' deferred witnesses need its receipts, which prove that their traces still have a copy. They would all be shed at every map change |
| Send only the receipts of the old part | It saves the shards' work, 12 of 46 ns per event with 32 collectors. The lost collector's old classes would not be found again, and only the leader's memory knows them, so a zone's loss could lose them uncounted |
| **Pin less, and for a limited time** | Chosen. A lost collector's deferred classes are found again from the log. Those that expire count as shed |

**A later run showed that this choice was wrong for a zone's loss.** With nine collectors and 5,700 live checkouts/s, one destroyed collector was rebuilt in 19 s. After a zone was cut off too, five collectors replayed 250 s of log at about three times
real time, and the zone's return restarted that with 335 s. The rebuilding shards' threads were 74 to 97% busy and the acknowledging ones 14 to 42%, so the limit was not the pacing.
The estimate of the shards' share came from generated events, and live ones cost them far more. Sending only the receipts of the old part would remove about 60% of that work, and a thread for each rebuilding shard would use the idle cores. Neither is built.

The first version of the recurring class's test used four services, and failed with the fix too. Its rarer classes had not recurred, and still pinned the log. A real backlog has such classes, so the bound matters more than the narrower pin.

If the leader changes and a class expires before its next offer, it is not counted as shed. Its collector's warning is then the only record.

## Why live traffic costs more

Profiles of five collectors under 70 to 150 live checkouts/s show that most of the cost follows candidates, not events.

| Thread | Samples | Largest part |
|---|---|---|
| Acknowledging | 1,896 | 552 for assembly and judging, which have moved. 204 for encoding and decoding lookup replies, which have not. 126 for counting all of a lookup's replies again at each reply |
| Lookups | 908 | 542 for selecting the linked events again for every batch and key, which decoded each call's request each time |
| Shards | 898 | Pairing |
| Submissions | 426 | The JSON and compression of candidates |
| Examples | 372 | Storing them |

Both repeated computations are now incremental, and a trace is sorted once instead of at each use, which was 182 of the assembly's samples. **Their gain has not been measured.**
