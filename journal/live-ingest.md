# Collector cost on live traffic

## Problem

At the peak, 42 collectors used 62 cores for 5.2 million events/s, which is 85,000 per CPU-second. The ingest benchmark gave 800,000, so every earlier round had tuned for the wrong traffic.
The busiest analysis thread was 80% busy. No window was decided in that run, so it had assembled almost no candidate.

The peak seemed to send 2.1 GB/s to store 0.6. The sampler had added up three stacked network interfaces, so the true figure is about 0.7.

## A generator that costs what live traffic does

| Option | Verdict |
|---|---|
| More templates, as in the old generator | Rejected. A template repeats its message ids and values, so a lookup finds a message in every cycle, and no counter counts |
| Replay a recorded log faster | Rejected. Four cores recorded 10 checkouts/s, in which nothing overlaps as it does at 5,000 |
| Plan the checkouts, and encode every event anew | Chosen, as `--deep-checkouts`. It costs the generator about 3.7 µs per event |

It copies the commands, labels, bodies and seed hints of a recorded deep checkout. Events are held until the response, and durations are meant to have the peak's median and 99th percentile.

| Per event | Generated | Live, on four saturated cores | Live, at the peak |
|---|---|---|---|
| Stored bytes | 52 | 87, with outlines and 100 services in a batch | 57 |
| Bytes before compression | 196 | 233 | |
| Accesses | 0.40 | 0.43 | |
| Analysis thread, at 140,000 events/s | 52% of a core | | 58% for the median collector |

A profile of four collectors under that live fleet, started with their JVMs, had lookups first, at a third of all samples. So did the generated traffic, at a quarter.
The generator has no hot row, no outline and no ramp.

## Analysis

A single-threaded program gave one shard a seventh of a cell's keys for 120 s, which is one collector's share of the peak: 57,000 accesses/s. The figures are its share of a core in the last 60 s, on a busy virtual machine.
Versions in one group ran at the same time, once each, and cores differ by up to 15%.

| Version, cumulative | Share of a core | Classes |
|---|---|---|
| Before | 53% | 1,452 |
| Compare the labels of different tasks without decoding them. A session has 13 accesses per checkout, and so 156 comparisons | 43% | Identical witnesses |
| No search for checks on a key that was never read | 37% | Identical witnesses |
| Single increments stay out of the ordered pass. A response after a second makes an access late, so every counter was paired twice | 31% | 1,452 |
| Second group: concurrent reads start no scan | 30% | 1,452 |
| Four times as many slots in the filter of commutative patterns | 27%, and 33% in the third group | Identical witnesses |
| Third group: a write to a fleet-wide key that was never read stops at its first conflict | 22% | 1,438 |
| Reject old writes by their end before a value's explanation decodes them | 20% | Identical witnesses |
| Not kept: prefetch the operations of the next 128 accesses | No gain | |

The 14 classes that went said that a log's pairs had been cut off. Its finding is `incomplete` anyway, because it has over ten blind writers. That finding now counts one occurrence for each write.

The first guess was that pairing on counters took the time, as a review had said. An earlier fix had already ended that. Sessions, and the search for checks, had been on nobody's list.

## Examples and lookups

A lookup of a deep trace decompresses a batch of 600 events for each of its 27 services, to find 6 in each. So the number of lookups matters more than their code.

| Cause | Change | What was measured |
|---|---|---|
| Second copies rotate over all peers, so all 42 collectors fetched and stored all 45,000 sites, and then listed each other's every two minutes | A collector announces its examples, and skips a site that two others hold. Idle repair rounds are staggered | Not measured alone |
| All collectors select the same first traces, so no announcement arrived in time | A backlog is fetched in random order | Among 16 collectors, 85% of the batch reads had repeated an earlier one |
| A push to a log looks like a publish without a delivery, so each trace was fetched and stored six times | Later attempts look up only the message | `ExampleServiceTest`: one fetch |
| A candidate waits 5 s for such a delivery. Its budget holds about ten deep candidates, and the others discarded and fetched their traces in every round | Behind a backlog, a sampled class starts after that wait | 1.2 rounds per candidate afterwards. Not counted before |
| Many witnesses share a slow request or a related trace | A cache of the events found, by batch and id | Before it, 67% of the reads were repeats. Lookups fell from 28% of three collectors' samples to about 17%, in one run each |

| Not built | Why |
|---|---|
| Sample only the batches that a collector owns | A trace crosses 27 services, so it would still need nearly every flow, and the second example would wait for a repair |
| Two owners per site, by hashing | A rare site's only batch may reach neither |
| A cache of whole traces where candidates are assembled | It saves the replies too, but each collector would fill its own |
| A lower gzip level for candidates and examples | 1 ms instead of 2 for a trace, at 31% more bytes |

Announcements are withheld while any collector is of an earlier release, because it might relay one. Jobs, and sites with several key patterns, are still sampled by everyone.

## Costs per peer

With 42 collectors, the thread that acknowledges took 31% of a core at 140,000 events/s, against 6% in a cluster of three. That run's lookups were at their limit, and each is 84 messages.
A profile of 24 nearly idle collectors in one JVM was flat: `epoll`, socket calls, and about an eighth in waking workers. Rounds and views now reach their workers in groups, at most every 20 ms, and a lookup without a match needs no worker.
Neither was measured alone, and one machine cannot show their gain.

The generator also found a quadratic cost. A late emitter's in-flight keys were merged into one defect by copying the set for each key, which took 20% of four overloaded collectors' samples. The old generator's seals list no keys.

## Roofline

With the unit costs of [the earlier rounds](collector-performance.md#second-round), for an event of 53 bytes and 0.4 accesses:

| Work | Per event |
|---|---|
| TCP and AES-GCM: 53 bytes three times and 30 shuffled bytes twice, at 0.85 ns | 0.19 µs |
| Two wake-ups per batch of 600 events, at 39 µs | 0.13 µs |
| Two synced writes, at 1 ns per byte | 0.11 µs |
| The shard, at 250 ns per access | 0.10 µs |
| Total | 0.53 µs |
| With 42 collectors, a write and a read per peer and tick | 0.75 µs |

Candidates come on top, and follow the sandboxes instead of the events. One has nine traces, so about 30 ms go to decompression alone unless they are cached.

## Result

The command is in [the manual](../docs/collector.md#cost): seven collectors, 950,000 events/s, TLS, and 20 verdicts per second. The commit that added the generator, `b578d882`, alternated with `05dc5919` on an otherwise idle 32-core AMD EPYC virtual machine.
The latter also has that day's changes to the replay queue. Every run analyzed all 114,054,194 events and found all 20 planted conflicts.

| From 100 to 120 s | Before | After |
|---|---|---|
| Thousand events per CPU-second | 109, 90, 102 | 257, 264, 244 |
| Cores | 8.7, 10.6, 9.3 | 3.7, 3.6, 3.9 |
| Busiest analysis thread | 45, 55, 42% | 17, 16, 17% |
| Median cores: analysis | 2.83 | 1.09 |
| Lookups | 2.05 | 0.49 |
| Examples | 1.62 | Under 0.02 |
| Sockets, replication and the shuffle | 1.38 | 1.06 |
| Assembling and encoding candidates | 0.77 | 0.53 |
| Compilation | 0.28 | 0.26 |
| Repair of examples | 0.04 | 0.08 |
| CPU seconds of the whole run, with the generator, the controller and the cold start | 2,185, 2,176, 2,065 | 1,494, 1,557, 1,532 |

The collectors take 40% of their former CPU, and one analysis thread is enough. The old build was still capturing examples in this interval, as it was at the peak. Once it had finished, the ratio would be smaller.
The whole run fell only to 70%. Whether the repair's rise is just a staggered round inside the interval was not checked.

## What stands in the way

**Twice Kafka is far off.** Kafka stored these batches at 401,000 events per CPU-second, with two brokers, no TLS and 136,000 events/s each. That is one run on four cores of a saturated machine, where two others timed out, so an idle one should give more.
The collectors are at 0.64 times that, and at 3.9 µs per event against a roofline of 0.53.

| Part | µs per event | What is known |
|---|---|---|
| Analysis | 1.15 | 2.9 µs per access, against 0.25. The last profile was flat: sessions' labels took a fifth, and linking, scans and the fixed budget for unexplained values a sixth each |
| The collector's thread | 1.1 | Flat too: wake-ups, TLS, and the replies of lookups |
| Lookups and candidates | 1.07 | They follow the 20 verdicts per second, so six times the events would dilute them |
| Compilation | 0.27 | Still after 100 s |

Even without candidates and compilation, the rest equals Kafka's whole cost. Not tried: a session's order computed once per trace, and a second connection for lookups, off the collector's thread.

## Checks

A rolling upgrade of four collectors from `16e159c7` under this traffic analyzed all 840,899 acknowledged events, and found all 110 planted conflicts.
A fleet run of ten rows, with a new seed, gave each of its 11 bugs and 31 correct flows the expected verdict.
