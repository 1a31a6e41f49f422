# Collector cost

## Target and result

The target is 1 million events per CPU-second, and twice Kafka storing the same batches. The first is met only in the steady state, and
**the second is not met.** [docs/collector.md](../docs/collector.md#cost) has the current figures. The first round of tuning ended at
380,000 with default JVM options, and [the second](#second-round) redesigned the shard. [The third](shard-layout.md) has its own entry.

The first round's runs are `bin/bench ingest` on a 32-core AMD EPYC virtual machine: 3 server processes, 500 connections, 1 million events/s,
25 s of warm-up and 12 s measured, unless noted. CPU is the server processes' user and system time, without the controllers.
A figure without a range is one run.

## Roofline

An event is 46 bytes and a third of an access. Estimated from unit costs measured beforehand:

| Work | Per event |
|---|---|
| TCP: 46 bytes in, to the peer and in again, and 15 shuffled, at 0.6 ns per byte | 0.07 µs |
| One wake-up per 500-event batch and one per acknowledgement, at 39 µs on this side | 0.16 µs |
| Two synced writes, at 0.25 ns per byte into pre-written files | 0.02 µs |
| Three hash probes per access, at 50 ns | 0.05 µs |
| Total | 0.3 µs |

The best run took 1.76 µs, six times that.

## Changes

| Change | Gain |
|---|---|
| Index ids per segment instead of probing one Bloom filter per batch. A lookup of an old trace touched every batch's filter, at three cache misses each | Finding batches fell from 22% of CPU to 2%. It costs 8 bytes of heap per id instead of 3 |
| Poll coverage a horizon back, so that old related traces need no second lookup; commit every 100 ms instead of 50; path examples in one array | 432,000 to 469,000 together. The path examples fell from 3.0% of CPU to 1.1% |
| Merge runs of late batches, reuse coverage replies for 100 ms, filter defects by pattern once | Nothing when healthy. After an overload those paths had taken 63% of CPU; not measured again |
| Serial collector instead of G1 | About 378,000 to 469,000, on different commits. Not the default: no run was long enough to show that a full collection stays under the 3 s heartbeat timeout |
| Also a 256 MiB young generation and transparent huge pages | 469,000 to 529,000, and 569,000 after 76 s of warm-up. Not the default: on a busy host both runs with huge pages fell far behind the load |

A run with the parallel collector did not finish within 125 s. The cause is unknown.

The first benchmark result, 101,000 on a busy machine, was mostly an artifact. With 300 emitters the generator used 48 services, so
each stock key had 19 call sites and hundreds of signatures. Services now number 400 whenever the emitters allow.

## What the first round left

The profile of the best run is flat.

| Part | Share | Untried remedy |
|---|---|---|
| Shards | 33% | Pair on the packed arrays without building records; skip keys that one request touches |
| Copying into the page cache | 12% | Direct I/O into recycled segments. Lookups and replays would then read the disk |
| JIT compilation, still after 76 s | 11% | Fewer streams and lambdas on the collector's thread |
| Lookups and submission for new witness classes | 13% | Decode only the matching events |
| Garbage collection | 6% | Keep batches in pooled buffers |
| Splitting batches by partition | 5% | Copy accesses without decoding, and validate them at the shard |
| Sockets, replication and the rest | 20% | |

## Kafka

Kafka 4.4 gets each batch as one opaque record, sent to its partition's leader with `acks=all`, two replicas and an fsync per
append. Followers fetch every 100 ms, which gives them a group commit. Leaders have none, so Kafka's cost follows the number of
batches, and it does no analysis.

| Setting | Kafka | Collectors |
|---|---|---|
| 4 partitions per broker, serial collector, huge pages | 629,000; p99 144 ms | 529,000; p99 178 ms |
| 2 partitions per broker, G1 | 691,000; p99 5.4 s | 378,000; p99 2.0 s |
| 1 partition per broker; or 2 with two I/O threads | Backlog not stored within the time limit | |
| 2,500 connections with 100 events per batch, 4 partitions, G1 | 155,000, sustaining only 217,000 events/s | 316,000 at the full rate; p99 200 ms |

The last row is no fair ratio: Kafka was saturated, and more partitions were not tried.

## Two cores, and the baseline

Three alternating runs each of `baseline` and this version, at 320,000 events/s with all processes on two cores, saturated both
cores and none finished within 56 s. The first round therefore has no measured gain over `baseline`. The default load is now 40 emitters
per core. On two cores of a busy machine that gave 135,000 events per CPU-second. It was not profiled; three JVMs compiling the same
code is the likely cause.

On an Intel Xeon virtual machine shared with other jobs, one run each gave 972,000 for the collectors and 1,010,000 for Kafka, whose 99th percentile was 462 ms. So the ratio depends on the machine.
A profile of that run with kernel time had 37% in the sockets' thread (8.5% in the kernel), 32% in the shards, 10% in candidates, 7% in compilation, 6% in the log, 3% in garbage collection and 2% in the scrubber.
No leaf had 2.5%. Twice Kafka there is 0.5 µs per event, against a [roofline](shard-layout.md#roofline) of 0.4.

## Second round

Runs measure 40 to 60 s after the start, unless noted. Three alternating pairs on an otherwise idle machine gave 321,000, 364,000 and
416,000 for `baseline`, and 651,000, 631,000 and 845,000 for `10f9464`: 1.8 times, by medians. Beside Kafka, `41c6cb2` gave
708,000 against 816,000, and `19eeda0` 600,000 against 643,000. The one steady-state run, on `41c6cb2`, gave 1,224,000. Kafka has no
steady-state figure, because the machine failed during that run, for an unknown reason.

The expectation was that shards took 75% of the CPU. A profile of the whole process, with kernel and compiler threads, showed 31%. Sockets,
replication and the shuffle took 29%, candidates about 17%, compilation 12%, garbage collection 6% and the log 4%. No shard could
therefore reach twice Kafka alone.

The roofline, with unit costs measured again:

| Work | Per event |
|---|---|
| TCP bytes and wake-ups, as above | 0.23 µs |
| Two buffered, synced writes of 46 bytes at 1.0 ns per byte, deletion included | 0.09 µs |
| A third of an access: one overlapped cache miss of 15 ns, and 110 bytes written and read at 0.09 ns | 0.01 µs |
| Total | 0.33 µs |

| Change | Its own gain |
|---|---|
| [Pair only what may conflict](pruning.md#pairing-only-what-may-conflict) | Shards: 0.70 to 0.24 µs per event, by profile |
| Shuffle accesses without decoding labels | 0.070 to 0.047 µs per event, by profile |
| Lookups skip other traces' events and reuse the zstd context | Small. Decoding went from 0.77 to 0.54 of the time of decompression, which dominates |
| A Bloom filter before each segment's id index | The scans were 2.5% of CPU. Not measured afterwards under the same lookups |
| Replies share the tick's write, and pattern usages are merged only for a candidate's patterns | Not measured alone. Both costs grow with the number of peers |
| Tenuring threshold 1, young generation at most 15% | 602,000 to 708,000, in single runs |
| Less inlining | C2's total time in three collectors fell from 31 to 18 s, in runs that also differed in the garbage collector. No gain in the measured interval: 708,000 with it, 774,000 without. Kept for cold starts |
| Two GC threads | No gain that exceeds the range of three runs |

| Rejected | Why |
|---|---|
| Serial collector | 873,000 against 708,000, but a full collection of a large heap could exceed the 2 s after which emitters fail over. That pause was not measured |
| Transparent huge pages | Touching new memory cost 3.0 ns per byte instead of 0.64, and garbage collection took 18 s instead of 4.5 s |
| Direct I/O | 0.14 ns per byte instead of 1.03 in a separate program, so about 0.08 µs per event. Not built: every lookup and replay would wait for the disk |
| Poll sockets every 10 ms instead of waking for each batch | Not built. Wake-ups and the cold code after them take about a fifth of the steady state, but the delay would enter clock probes, and their uncertainty decides which schedules a replay may run |

In the steady state, shards take 26% of the CPU, the shuffle 6%, the log's thread 8%, candidates 3%, garbage collection 2% and compilation
11%. Most of the rest is per batch: wake-ups, socket calls and replication. A separate connection for clock probes would allow the polling above.

Five collectors at 5 million events/s on one machine sustained 3.9 million. The cause was not examined; they wrote 360 MB/s to one disk.

## Against release `3e4ec1ee`

Ingestion had once [lost half of its speed](shard-layout.md#problem) unnoticed, so it was measured again after the shards' advances were sliced.
The command was `bin/bench ingest --emitters 500 --seconds 15 --no-kafka --warm-up-seconds 138`, with seed 1, on a 32-core AMD EPYC virtual machine.
The commits alternated, each with its own benchmark code, and a [fleet run](fleet.md#time-to-report-against-release-3e4ec1ee) followed each run.

| Measure | `3e4ec1ee` | `9ff9a0bb` |
|---|---|---|
| Thousand events per CPU-second | 697, 537, 508 | 1,048, 881, 827 |
| 99th percentile of acknowledgements, ms | 323, 458, 505 | 134, 148, 150 |
| Longest time from a planted conflict to its lease, s | 2.6, 2.8, 2.6 | 2.1, 2.2, 2.1 |
| Refused batches, warm-up included | 8,718, 1,166, 1,942 | 721, 554, 1,355 |
| Stored bytes per event | 45.8 | 43.0 |
| Seconds that the virtual CPUs waited for the host, fleet run included | 12, 3, 760 | 23, 1,406, 293 |

The ratio of the medians is 1.64, and the ranges do not overlap. Every run analyzed all 153,011,748 acknowledged events and found all 15 planted conflicts.
The host was contended in the last three runs. Kafka was not run.

An earlier comparison gave 925, 910 and 931 thousand for `0c45539a`, against 520, 614 and 627 for the release. Those figures lie inside the range of `9ff9a0bb`,
so these runs show neither a gain nor a loss since then. The two commits were not run alternately.
