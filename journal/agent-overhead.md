# Agent overhead

## Problem

The target is half of the CPU that OpenTelemetry's agent adds. It is not met. The sections follow the order of the work.

## Measuring

The first benchmark let three services float over 32 busy cores. The bare service then cost 1,216 to 1,850 µs per request,
and OpenTelemetry appeared to add 4 µs. Pinning each service to two CPUs brought the bare cost to 500 to 750 µs. Rounds still
differ by tens of microseconds, so small changes were judged by the agent's share of the service's CPU samples
(async-profiler, 1,300 to 4,600 samples on a loaded machine, good to about two points).

## Roofline

One request records about 2.6 KB and has three sites. With warm caches, on JDK 17:

| Work that cannot be skipped | Cost per request |
|---|---|
| Three backtraces of 27 frames, 3.3 µs each | 10 µs |
| Scanning 2.6 KB for secrets, at 0.4 to 0.8 µs per 522 bytes | 2 to 4 µs |
| zstd level 1 | 2.4 µs |

That is about 15 µs. In the service the same three take about 6.4% of the samples, or roughly 40 µs. The likely cause is that
every thread runs briefly between system calls, with cold caches.

## Changes

| Change | Its own gain | Share of samples after it |
|---|---|---|
| Start: `StackWalker` on every operation | | 29.7% |
| Tried: cache sites by the hash of `getStackTrace()` | Per site: 14.3 to 8.0 µs at 27 frames, 70.5 to 30.8 µs at 129. Kept as the fallback for other JVMs | |
| Cache sites by the hash of HotSpot's raw backtrace | Per site: 14.3 to 3.3 µs, and 70.5 to 11.2 µs (2.0 and 6.3 µs on JDK 25). Sites fell from 12.0% to 3.9% | 21.0% |
| Fewer weak-map operations, and early exits in header redaction | None measurable | 21.6% |

Added CPU per request in alternating runs was 433, 210 and 193 µs before the site cache, and 133, 185 and 200 µs after it.
OpenTelemetry added 70 to 155 µs in the same six runs.

Not built: predicting a site from the task's previous site and checking only a sample of stacks. It would file the rare branch
under the common one's site, and the rare branch is where races are.

## After the site cache

The profile was flat: batching and compression 5.9%, sites 4.2%, Redis classification and encoding about 4%, and many HTTP
steps near 1% each. The wrong guess was that trimming those steps would show. The next step seemed structural: request threads
would only append references, and the emitter's thread would redact, classify and encode a whole batch in one warm loop,
without building an `Event` for each operation.

## The benchmark was measuring the compiler

On the loaded machine, JIT threads took 28% and 42% of the service's samples in two profiles during the warm-up, and under 1%
only after three minutes. Nothing checked that they had finished. The benchmark now waits for an idle compiler, runs all
variants on the same two CPUs, and reads each thread's time from `schedstat`.

The first version sent a fixed 120,000 warm-up requests to each of seven variants, one for each change below. All three runs
exceeded their 125 s limit without a result, so the changes were timed only together.

The wait is still too weak for OpenTelemetry: its compiler resumed and used 31 to 41 µs per request in the measured rounds,
against 4 to 10 µs for ours. That favors us, so the docs also give the cost without JIT threads. GC costs under 2 µs in
every variant, and our agent adds 0.4 to 1.6 context switches to about 17. Neither explains the overhead.

## Removing cache misses

With an idle compiler, the profile (52,607 samples) showed large costs in code that does almost nothing: a stream over an
empty list, or a prefix test on a class name. Shares below are relative to the application's own samples. The later profile
(49,228 samples) was taken with the compiler still active and a different machine load, so the shares are only indicative.

| Change | Share before | Share after |
|---|---|---|
| Skip the JDK HTTP client's stages by class loader | 2.2% | 1.1% |
| Encode a Redis endpoint's seed hints once | 1.7% | Under 0.3% |
| No stream for a plain `SET` | 0.9% | Under 0.3% |
| No stream in `TaskClock.joinBranch` | 0.8% | 1.1%: no gain shown |
| Match JSON member names as packed words | 0.7% | Under 0.3% |
| Presize RESP buffers | Not separable | |
| Encode a backlog every 50 ms instead of every 250 ms | 2.9% | 3.4% |

The last change is for latency, and costs the emitter's threads about 1 µs per request. Three runs on an idle machine, with
both builds in alternating rounds (`--compare`, with 7d0bcd7 through 9b2480b reverted):

| | Before | After |
|---|---|---|
| Added CPU, median of rounds (µs) | 120, 135, 150 | 105, 100, 115 |
| Added CPU without JIT threads, mean (µs) | 141, 119, 120 | 131, 111, 118 |
| p99, median of rounds (ms); bare 1.6, 1.7, 2.2 | 3.8, 4.6, 4.9 | 3.1, 3.1, 3.4 |

The p99 fell in every run. The CPU gain is 15 to 35 µs by one statistic and 2 to 10 µs by the other, while single rounds
span 40 to 205 µs, so it is not established. The profile predicted about 25 µs. A possible reason for the difference is that
a cache miss in shared JDK code moves to that code's next caller.

## What was left after tuning

Half of OpenTelemetry's cost is 23 to 43 µs, and 5% of the service is 26 µs. The warm roofline is 15 µs, but in the service
the three backtraces take 5% to 6% (25 to 30 µs) and the emitter's threads 18 µs. Those two alone reach the limit.

| Not built | Most that it could save | Why not |
|---|---|---|
| Redact, classify and encode on the emitter's thread | About 4% | The application owns the arrays, so the copy stays. Secrets would be buffered before redaction |
| Capture the backtrace in the advice, with six fewer agent frames | About 1% | Every hook would pass a stack through its layers |
| Keep a hash of the call path by instrumenting application methods | About 5% | It taxes every application call. It is the only known way to drop the backtraces, and the next one to try |

## Changing the design

The first and the last of those options were then built. Call paths have their own entry, call-paths.md. Since a request's events
must now wait for its response anyway (issued-tokens.md), buffering them before redaction no longer counted against deferral.

Seven variants took turns in three runs on an otherwise idle machine (`bin/bench agent --warmup-seconds 80 --rounds 7 --compare ...`).
CPU is the mean per request without JIT threads, added to a bare 525, 542 and 523 µs. The bare p99 was 3.2, 1.8 and 2.2 ms.

| Build | Added CPU (µs) | Its own gain, mean | Of that, emitter threads | p99 (ms) |
|---|---|---|---|---|
| Start, with the scan for token fields (1d19bf1) | 139, 138, 124 | | 20, 20, 18 | 4.1, 4.0, 3.6 |
| Call paths (4504edb) | 110, 96, 78 | 39 | 18, 19, 17 | 3.8, 4.0, 3.5 |
| Build events on the emitter's thread (3305435) | 97, 84, 72 | 10 | 47, 51, 42 | 5.7, 6.0, 5.2 |
| The three changes below (19727e2) | 75, 71, 45 | 21 | 42, 45, 38 | 3.5, 3.6, 3.1 |
| The same, but building on request threads | 99, 81, 66 | -18 | 22, 22, 20 | 2.8, 2.6, 2.8 |
| OpenTelemetry | 61, 89, 52 | | 21, 24, 21 | 4.1, 4.2, 3.4 |

Deferral is a trade-off: it saves 18 µs and costs 0.6 ms of p99. CPU was preferred, since it is paid on every container. The other
design is the path that `EventBuffer` takes under a backlog.

The smaller changes are below the benchmark's noise, so their gains are profile shares on a loaded machine, in percent of the
application's own samples.

| Change | Before | After |
|---|---|---|
| One shift-and scan instead of four scans for secrets | 1.8% | 1.1% |
| Less memory touched on request threads: no fork checks inside the JDK's client, no weak map for server exchanges, no header copies, no tree of branches | 12.0% | 7.9%, of which about 1 point moved to the emitter |
| Wake the emitter at every 256 KiB instead of every 50 ms | Idle: 8.5 and 8.7 ms of CPU per second | 5.8 and 5.5 ms. It is also the likely cause of the p99 gain above |
| Later: scan two halves at once, cache header names, copy bodies once less | | Not measured alone |
| Inline string concatenation, lazy zstd, rewriting only classes that call a replaced method | 3.9 s of CPU to the first response, median of five (bare: 2.6 s) | 3.8 s: no gain shown |

The wrong guess was that one warm loop would build events five to ten times faster. It was less than twice as fast, because the
code is warm but the data no longer is. On the loaded machine, building a request's events took 40 to 46 µs, 61 µs at the start of a
burst, and 28 µs when repeated at once.

zstd stays at level 1. It takes about 5 µs per request, so a faster level could save 1 or 2 µs, for 12% more payload bytes
(batch-format.md). Encoding straight into a buffer on the request's thread was not built: it is the slower row above, minus
allocations.

## Roofline without backtraces

This is an estimate, for 2.6 KB per request with warm caches.

| Work | µs |
|---|---|
| zstd level 1 | 2.4 |
| One scan at 1.5 cycles per byte | 1.1 |
| Digests of 1.1 KB of stored values | 0.6 |
| One copy, 11 clock readings, three context headers | 1 |

That is about 5 µs. What remains above it is spread over about a hundred places, and the costs in code that does almost nothing
suggest cache misses. With bodies of 20 KB on average, zstd is 37% of the emitter's time, and redaction about 25%.

## Against the baseline

Three runs of ed3e313 alternated with three of tag `baseline`, which was given the benchmark's sources from 0dfcf83. Without JIT
threads, the added CPU fell from 199, 200 and 188 µs to 78, 95 and 70 µs, beside OpenTelemetry's 69, 85 and 78 µs.

That is worse than the 75, 71 and 45 µs of 19727e2 above. OpenTelemetry's mean also rose between the two sets, by 10 µs against
our 17. Whether the rest is noise or a later change to the hooks is unknown. The emitter's threads stayed at 41 µs, so the row
marked "Later" showed no gain.

## After the budget and redaction by shape

The benchmark now sums threads' nanoseconds instead of the process's 10 ms ticks, leaves out JIT threads, and sends a session cookie.
It still has no TLS and no instrumented callee. Added µs per request, three runs each:

| Agent | Small bodies | 20 KB | OpenTelemetry in the same runs |
|---|---|---|---|
| 0.1.0 | 90, 86, 93 | 539, 485, 501 | 63 to 74; 33 to 68 |
| Budget, new redaction, no thread hand-off, a repeated document scanned once (alternating with the row above) | 120, 125, 135 | 1,700, 1,595, 1,532 | 73 to 75; 71 to 74 |
| Hexadecimal ids skip the rules (later, with 40 s of warm-up instead of 60) | 111, 99, 94 | 1,104, 1,143, 1,343 | 65 to 92; 141 to 346 |

The agent became slower. In two 20 KB runs of the second row, 2.4% and 0.4% of the events were missing, probably dropped during the
unthrottled warm-up; the third row lost none. The emitter's thread took 40 µs before and about 80 after, so the service's threads did
not pay for the budget. The hand-off and the repeated documents were not measured by themselves.

On 20 KB, redaction was 87% of the emitter thread's Java samples, and half of that went to 16-digit hexadecimal ids. Skipping those
cut one 521-byte cart from 5.9 to 2.4 µs in a loop. Flat per-request state and flat encoding were not built: on small bodies no
method has over 3% of the agent's samples, so only that redesign can reach the target.

## Back to the cost of 0.1.0

Seven variants took turns in three runs of `bin/bench agent --warmup-seconds 60 --rounds 7 --compare ...` on an otherwise idle machine with a contended
host. Nearly all JIT compilers were still active, and no event was lost. Each cell has the added µs per request and, in parentheses, the emitter threads' mean,
which is far less noisy. The redaction changes are in redaction-speed.md.

| Build | Small bodies | 20 KB | Own gain on the emitter's threads |
|---|---|---|---|
| Before (4832c88) | 106, 140, 111 (78, 83, 65) | 1,053, 1,034, 903 (917, 866, 788) | |
| Tables and words (c818035) | 83, 114, 89 (68, 68, 59) | 891, 790, 783 (700, 654, 631) | 10 and 196 |
| A repeated container is scanned once (ebc515b) | 91, 128, 122 (64, 69, 57) | 665, 524, 599 (495, 471, 432) | 2 and 195 |
| Headers are read once, and no monitor is inflated (eb4ccf5) | 76, 84, 90 (59, 60, 52) | 728, 593, 573 (494, 450, 416) | 6 and 13 |
| 0.1.0 | 107, 82, 73 (49, 47, 41) | 679, 669, 555 (516, 516, 483) | |
| OpenTelemetry | 76, 89, 68 (25, 24, 19) | 144, 180, 154 (39, 36, 34) | |

The totals now equal those of 0.1.0 within the noise. On small bodies the emitter still takes 11 µs more, and the added p99 is 2.2 to 2.6 ms against 1.1 to 1.5.
The container's gain needs a service that stores or forwards what it received, and is off when field names are configured.

The profile showed `malloc` under `Object.hashCode`: a balance entered a hash set while it was locked, and HotSpot inflates a locked object's monitor
to store its first identity hash. With a hash field, `tryReserveBytes` fell from 0.9% to 0.1% of the process's samples. Wrapping header maps had stopped
paying once the budget iterated over them, so that code is deleted.

Half of OpenTelemetry is about 39 µs, which is less than the emitter's threads alone. Flat encoding and flat per-request state are still not built.

## A benchmark with error bars

The benchmark had one process for each variant, let the load share the service's CPUs, and stated no error. It now has two processes for each,
shuffles their turns, discards the first two pinned rounds, and prints a standard error, the compiler's share and the batch bytes. It checks
the exports of the measured rounds only.

That showed how little it resolves: the standard error is 6 to 14 µs with 12 rounds. Sixteen processes warming up at once also overloaded the host, so 70 s
left most compilers active. On four busy cores, with one process each and 120 s, their share was about 1%. A settled run needs the default warm-up and a machine of its own.

## Trimming the emitter's thread

Three runs on a 32-vCPU machine, with both builds in alternating rounds. Added µs per request, and in parentheses those of the agent's own threads:

| Build | Small bodies | 20 KB |
|---|---|---|
| Before | 102, 86, 88 (68, 59, 67) | 652, 615, 643 (491, 455, 509) |
| The first five rows below | 66, 85, 75 (47, 44, 49) | 462, 491, 492 (331, 316, 347) |
| OpenTelemetry | 64, 58, 56 (22, 20, 23) | 145, 155, 150 (35, 34, 34) |

Each change's own gain comes from four pinned cores at a load average of 30 to 100, in one run unless stated.

| Change | Its own gain |
|---|---|
| A scanner for clean JSON (redaction-speed.md) | 62 to 31 µs per 20 KB in a loop |
| Caches of clean texts and of preference cookies | A request's headers: 2.2% to 1.5% of the application's samples |
| One reused zstd context with a hash table of 2^12 entries | 125 to 94 µs per large request in a loop. The output shrinks by 1% |
| Frames of 256 KiB in batches of 1 MiB, unboxed id tables, exact RESP buffers | Not measured alone. The writer and reader threads fell from 2.7 to 1.5 µs |
| Build every trace's first event, then every second one | 59 to 53 µs on the agent's threads, in alternating rounds |
| Yield the CPU every 0.3 ms (0.4 ms is used) | p99 from 4.5 to 3.5 ms, for 5 to 7 µs more on the agent's threads. With 20 KB: 4.4 to 4.0 ms |

Yielding is a trade-off. The emitter adds under one context switch to a request's 16, so the kernel lets it finish each burst of 2 ms while requests wait.

Ranks were first counted for each entry. That was wrong: two entries of one trace on one thread share the SQL classifier's remembered reads.

| Tried or considered | Result |
|---|---|
| Wake the emitter at 1 MiB instead of 256 KiB | 62 against 64 µs, and 366 against 370 µs with 20 KB. Warmer code was the guess; colder data may cancel it |
| Store equal bodies once | With the small hash table, a request's three repeats cost 11 µs of 94, and no bytes. Earlier collectors could not read references |
| zstd level -1, -3, -7 | 95, 75 and 66 µs, against 94, for 61%, 76% and 110% more bytes |
| A hash table of 2^10 entries | It misses the repeated bodies: 29% more bytes |
| Check predicted sites less often | About 1.5 µs, but a rare branch keeps a wrong site for longer |
| Skip a request from its start when it is sampled out | A request that lasts into a kept interval would void that interval's windows. Only commands skip their probes and copies, which was not timed |
| Find hooks by `ServiceLoader` | 31 empty providers took 16 to 21 ms, and 95 to 119 ms with 200 jars on the class path. Every sandbox process would pay it |

Concatenated frames need no new format version, because `ZSTD_decompressDCtx` reads them. The decoder of `3e4ec1ee` counted every event of a run with 20 KB bodies.

**The targets are still missed, and flat per-request state and encoding once are still not built.** Half of OpenTelemetry is now about 30 µs. The service's threads alone take
about that, in over fifty steps of 0.5 to 1.5 µs, and the emitter's largest step, zstd, is an eighth of its time. Getters such as `String.coder` and `Bytes.length` appear in
the profile, which suggests misses of the cache and the TLB. The machine has no counters to prove it. The next design to try copies a request's headers and
commands into one array on the request's thread, and redacts and encodes from there without `Event` objects.

## Stacks

The benchmark's Redis service had hidden the costliest stack. In a profile of Tomcat with PostgreSQL on busy cores, the agent took about 390 µs per request.

| Cause | µs in that profile | Change |
|---|---|---|
| Patterns and streams over the template at each execution | 85 | A plan of names for each template, unless a name came from the catalog or from a value |
| A stack walk for each prepared statement | 65 | None for SQL that the application has already used |
| Resolving aliases of a table that has none | 11 | Skipped |
| Kafka: a stack walk for each poll with records | 27 | One for each thread |
| gRPC with 20 KB: the document in each message was scanned again, and the message copied three times | About 110 and 120 | The entry's clean containers, and one exact array |

With all changes, one run of `bin/bench stacks --compare` on four busy cores added 192 ± 41 µs instead of 317 ± 17 with PostgreSQL, and 203 ± 29 instead of 336 ± 27 with MariaDB.
The changes for Kafka and gRPC were not timed alone.

All stacks then ran at once on a 32-vCPU machine, with both builds in alternating rounds. Most compilers were far from idle, so only the pairs compare. Added µs, before and after:

| Stack | Small bodies | 20 KB |
|---|---|---|
| Tomcat alone | 65, 56 | 351, 266 |
| Jedis | 166, 105 | 820, 626 |
| Redisson | 286, 236 | 1,186, 868 |
| PostgreSQL | 605, 303 | 1,224, 839 |
| MariaDB | 305, 180 | 1,152, 767 |
| JDK HTTP client | 283, 233 | 1,382, 1,031 |
| gRPC | 439, 334 | 1,816, 1,328 |
| Kafka | 458, 501: no gain shown | 1,741, 1,255 |
| RabbitMQ | 165, 171: no gain shown | 1,383, 1,046 |

Left: a consumer's loop never returns, so its frame is never woven and each of its commands takes a backtrace (26 µs per Kafka record). Kafka records are redacted on the
service's threads, and `createStatement` still walks the stack.

## Start-up

With 200 jars, the agent's `premain` took 390 ms of CPU on a busy machine, of which the build digest took 190 ms. Weaving took another 165 ms. Only the digest's pattern for each
class (33 ms) was removed. Reading the jars' central directories directly, or passing a sandbox its digest, could save most of the rest of it.
