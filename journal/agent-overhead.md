# Agent overhead

## Problem

The target is half of the CPU that OpenTelemetry's agent adds. It is not met: the agent adds at least as much.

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

## What is left

The profile is now flat: batching and compression 5.9%, sites 4.2%, Redis classification and encoding about 4%, and many HTTP
steps near 1% each. The wrong guess was that trimming those steps would show. The next step is structural: request threads
would only append references, and the emitter's thread would redact, classify and encode a whole batch in one warm loop,
without building an `Event` for each operation.
