# Flat state and encoding once

## Problem

The agent added about 75 µs to a small request, where half of OpenTelemetry's cost is 30, and about 480 µs to one of 20 KB, where twice OpenTelemetry's is 300.
Tuning had stalled (agent-overhead.md), and that entry ended with a guess: cache misses on many small objects explain the cost, so flat per-request state and
encoding once would reach the target. This entry builds most of that design. **It gained about a tenth, and the guess was mostly wrong.**

## Measuring

The machine, an Intel Xeon virtual machine at a load average of 40 to 280, has no instruction counter. Two measures resolved about 2 µs there:

- All builds run at once on the same two CPUs, and take turns every 250 ms. The emitter threads' CPU time is read every 20 s. Its level follows the load, from 77 to 112 µs
  for one build, but the mean difference between two builds has a standard error of about 1 µs.
- async-profiler samples those processes at the same time. A frame's samples are divided by those of the application in the same process, and scaled to an application
  of 520 µs, or of 1,000 µs with large bodies. These are the "units" below. They leave out what the agent's headers cost the JDK's client, about 20 units.

A process's total is no use for small changes: two processes of one build differ by 10 to 20 µs.

The first comparison showed 675 batch bytes per request for the first service and 568 for the second. All services shared one Redis and one seed, so the second read
the very cart that it had just received, which is scanned and compressed once. `bin/bench agent` had the same bias, in our favor. Each service now gets its carts for other users.

## Where the time was

| Layer | Small | 20 KB |
|---|---|---|
| Hooks on the service's threads | 81 | 96 |
| zstd | 11 | 170 |
| Headers, with the session cookie's token | 20 | 25 |
| Scanning bodies and keys | 18 | 105 |
| Digests of stored values | 3 | 30 |
| Classification, encoding, copies, the queue, probes and sockets | 53 | 112 |
| Total | 186 | 538 |

## Changes

Emitter threads, in µs per request: the mean of eight periods for small bodies and of six for large ones, with all builds in one run.

| Build | Small | Own gain | 20 KB | Own gain |
|---|---|---|---|---|
| Before (085caa3b) | 94.2 | | 564 | |
| Headers in one array in their recorded form, redacted where they lie. Bodies are spliced into the batch, not copied into an event. Credentials are read without a lock. Frames end after entries (f3567200) | 87.6 | 6.6 | Not timed | |
| One block of the budget for each request, fewer weak references, locks and volatile writes, shared task states, identity lookups in dictionaries (bd0af978) | 86.0 | 1.6 | 516 | 48, with the row above and the token loops |
| Branch-free token loops, the present rule for frames, and references to repeats (e93c2e0a) | 82.6 | 3.4 | 497 | 19 |

The hooks fell from 78 to 70 units, all of it presumably in the third row, although two profiles of that build gave 70 and 77. The totals were 182 and 162 units
with small bodies, and 525 and 477 with large ones. The changes inside one row were not timed apart.

A frame of 256 KiB used to end inside about one large request in three, whose body was then compressed and stored twice. Ending frames after entries cut a request's batch bytes from 9,830 to 9,260.

## Built and removed: references to repeated bodies

3806d2cc replaces a repeat of over 1 KiB by a distance and a length, in a batch format 4. In a loop, zstd took 122 µs for a request's carts with their three repeats and 97 without,
so the estimate was 9%. In the service zstd fell from 132 to 120 units, but the search and the comparison took 10, of which fewer copies paid back 6. The gain was at most the 19 µs above, or 3% of the added CPU, and 1% of the bytes.
Released collectors refuse the format, so it would need negotiation across failovers. It was removed.

Its first version had a fault that a test then showed: a batch waited for the end of a frame, which repeats hardly fill, and grew past what a decoder expands.

## Tried or considered

| Option | Result |
|---|---|
| Wake the emitter at 70 KiB, 256 KiB or 2 MiB | 64, 57 and 58 µs. Larger bursts do not help, so cold code is not the cause either |
| No `Thread.yield` | 3 to 10 µs less, in four periods. Kept for the p99 |
| zstd with a minimum match of 7, or a hash table of 2^11 or 2^13 entries | 116 to 136 µs against 122 in a loop, with the same bytes |
| zstd level -1 or -5 | 111 and 90 µs, for 62% and 111% more bytes, which two collectors must receive and store |
| A faster digest of stored values | Up to 27 units with large bodies. Its chain of multiplications is bound by latency, but old and new agents would disagree on equal values during a deployment |
| Redact a published message on the emitter's thread | About 25 µs per message. A send may complete after its request's events have left, so a secret that only the message names would stay in them |
| Trust a call path under a consumer's unwoven loop | 26 µs per Kafka record. Two lines of the loop that call one method would share a site |
| A constant completed future as the gate in record mode | It initialized the common pool before `main`, which `StartupIT` caught. The Jedis hook skips the join instead |
| A prefilter for the webhook pattern and for CSV headers | 20 KB with a URL in each item: 325, 390, 341 µs became 289, 243, 269. Kept. `RedactionDigest` is equal for 300,000 requests |

## Result

The final three runs on an idle AMD machine gave 74 to 89 µs with small bodies and 460 to 518 with large ones, against 95 to 98 and 654 to 723 for `3e4ec1ee`.
That gain includes the earlier tuning in agent-overhead.md. The totals are no lower than those published before this work (66 to 85, and 462 to 492), although the emitter's threads fell from 47 to 42 µs
with small bodies. The benchmark has become harder, since a request's large batch bytes rose from 7,300 to 9,300 without the bias above, and the hooks for reactive libraries
arrived in between. 085caa3b was not run on that machine with the corrected benchmark, so the gain of a tenth rests on the local runs alone.

## Why the target is out of this design's reach

Misses that flat state can remove were about 12 of the emitter's 104 units. The rest is instructions: the JSON scan runs at the same 2.7 ns per byte in the service as in a loop.
zstd, the scans, the cookie's four HMACs, the digests, the probes and the sockets are about 27 units even with no other code, and the hooks alone are 70, against an estimated target of 80.
No hook has over 17 units, and no method inside one over 3.

With large bodies, zstd, two scans and two digests take 225 units, and all other work 250, against an estimated target of 330. Reaching it takes a faster level and a new digest together.

Not built: encoding commands without `Event` objects, which the holds and the scrubber need. Their construction is under 5 units.
