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
