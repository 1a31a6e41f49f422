# A backlog of the analysis

## Problem

A design review by a model read three loops out of the code, after the peak had collapsed twice. A slow shard withheld every collector's credits, which removes no work and makes
timely batches late. A shard that was 30 s behind analyzed the excess in one step, during which it confirmed nothing. And a rebuild shared that thread, oldest first, so new races of the moved partitions waited for the whole old log.

No test could show any of this. The simulation charged the analysis for each reading of the clock, so a step over 100 s cost as much as one over 0.1 s. It now charges for each access that either pass pairs (`AnalysisCostTest`).

## Overload

| Option | Verdict |
|---|---|
| The slow shard skips time, and declares it | Rejected. It would spare the other collectors, but an acknowledged event must be analyzed |
| Eject the collector | Rejected. If a hot key is the cause, it moves to the next collector, together with a rebuild |
| Pause when the oldest unconfirmed batch is 10 s old, as the review proposed | Not enough. That time also stalls when a collector dies, where a pause helps nothing, and it does not move while a slow shard still confirms its rounds |
| Pause when a collector's own backlog is over 10 s and would not be gone in two minutes | Chosen. A backlog after a stalled watermark shrinks by itself. Sampling loses races, and a backlog only delays them |

The backlog is the *recorded* time that is left, so a pause does not count as work. The fleet resumes at 3 s, which the decision's lead uses up. In the simulation, a thread at 400% of its capacity
was never idle, and the fleet recorded about 10 s of every 45.

A shard holds its senders' rounds only when its buffer is short of memory. The senders' logs then keep the batches.

## A rebuild

| Option | Verdict |
|---|---|
| A new shard from the epoch's start, and a temporary one for the old accesses and one more horizon | Rejected. The lasting shard would lack all history, so late accesses and the checks of unexplained values would need both for 136 s |
| A temporary shard for the new requests, and the rebuilt one stays | Chosen. Every guarantee rests on the shard that existed before. The temporary one can only find a witness earlier |
| Both on one thread | Rejected by arithmetic. At 70% load, with a third of it moved, 105 s of log would take 350 s. On its own thread it takes 31 s |
| Backfill only from the former owner's oldest unsubmitted witness | Not built. New races no longer wait for the backfill, and the bound would save little while all collectors defer classes alike |

The temporary shard starts to work after 3 s, so that a short rebuild publishes nothing twice. While it runs, the moved partitions' new accesses are analyzed twice, in up to a quarter more memory.

## What failed

- **A hole that only one collector judged.** A missing batch now pins the log only if enough collectors have left since. The first version let each collector count the departures that it had seen.
  One that had just joined knew none, so it pinned for an hour. When it left the decision to the others, it expired its own witnesses instead, and two histories of `StoredDataTest` lost races. Collectors now send each other the time up to which an absent one may hold a batch.

## Results

`16e159c7`, with only the counter of paired accesses added, fails all four cases of `AnalysisCostTest`.

`bin/bench failover --servers 8 --emitter-rate 160 --warm-up-seconds 55 --seconds 30`, with heaps of 4 GiB, alternated three times on an otherwise idle 32-core AMD EPYC virtual machine.
Its rebuild takes under 5 s and its analysis is not overloaded, so it shows what the change costs, and not what it gains. The new build also had the other changes of that day.

| Measure | `16e159c7` | New |
|---|---|---|
| CPU seconds of the whole run | 1,574, 1,456, 1,620 | 1,545, 1,595, 1,644 |
| Longest acknowledgement after the kill | 1.2, 1.4, 1.4 s | 1.3, 1.6, 1.5 s |
| Longest delay of a conflict after the kill | 5, 5, 6 s | 4, 4, 5 s |
| Acknowledgements within 2 s again, after the cut-off | 22, 22, 22 s | **20, 27, 29 s** |
| Conflicts found after the cut-off, of about 120 | 114, 111, 116 | 116, 120, 110 |

Late batches drained more slowly in two runs, and the cause was not examined. No long rebuild and no overloaded analysis was compared on real processes.
