# The cost of large bodies

## Problem

With 20 KB bodies the agent adds about four times OpenTelemetry's CPU, and the target is twice. Earlier entries blamed zstd and redaction, and proposed a faster level with a new digest.
This entry removes each part in turn to find the floor. **No change gained enough to keep, and the target is below that floor.**

## Roofline

A request has five bodies of 20 KB, of which two are distinct. In loops with warm caches, as the minimum of many rounds on a busy Intel Xeon:

| Work | µs per request |
|---|---|
| zstd level 1 on the 40 KB of distinct bytes | 80 |
| The same frames with their 60 KB of repeats | 15 more |
| Two scans, at 1.4 ns per byte | 55 |
| Two digests, at 17 cycles per 8 bytes (computed) | 30 |

That is 180 µs. The benchmark runs large bodies at 300 requests/s, where all code is colder than at 2,000. At that rate the agent added 134, 199 and 198 µs to a *small* request, and OpenTelemetry 84, 146 and 117.
So the fixed cost alone takes about three quarters of the target of 230 µs, and leaves less than compression needs.

## Ablations

Three runs of `bin/bench agent --forks 1 --max-lines 400 --rate 300 --compare ...` on 14 cores of an AMD EPYC virtual machine, whose other cores ran other benchmarks. The host was contended in the third.
The agent's own threads are the precise measure: the totals have standard errors of 9 to 106 µs.

| Build | Agent's threads (µs) | Own gain, mean | Total added (µs) | Batch bytes |
|---|---|---|---|---|
| Start | 355, 372, 411 | | 427, 501, 548 | 9,300 |
| A minimum match of 7, and a tree of additions in the scanner | 348, 373, 422 | None | 406, 510, 522 | 9,260 |
| That, at level -3 | 333, 335, 390 | 28 | 418, 377, 526 | 15,700 |
| That, at level -60 | 303, 314, 353 | 29 more | 386, 423, 458 | 33,200 |
| That, with no scan and no digest (unsound) | 198, 194, 242 | 112 more | 347, 241, 403 | 33,000 |
| Small bodies at the same rate | 55, 64, 68 | | 134, 199, 198 | 670 |
| OpenTelemetry | 29, 31, 37 | | 99, 67, 130 | |

Even an agent that redacts nothing and hardly compresses misses the target. A faster level gains far less than in a loop, presumably because the saved time goes into copying, checksumming and sending more bytes.
Two collectors would also store them, and the buffer would bridge a shorter outage. Level 1 stays.

## In loops

| Change | Before | After | Verdict |
|---|---|---|---|
| zstd with a minimum match of 7 | 95 µs | 87, with equal bytes | Built, and reverted after the second row above |
| That, with a table of 2^11 entries | 95 | 86 | Not tried in the service |
| zstd level -1, -3, -7, -15, -60, -200 | 95 µs, 7,900 bytes | 86, 67, 62, 56, 42 and 21 µs, for 12,900, 13,900, 16,600, 23,100, 29,200 and 61,800 bytes | The last misses the repeats |
| Scanner: sum the class bits as a tree | 29.3, 29.1, 27.7 µs per body | 27.6, 27.5, 27.3 | Built, and reverted likewise |
| Scanner: find the closing quote apart from the classes, to shorten the dependency chain | The same | 30.7, 31.1, 30.5 | Slower: the scanner is bound by its instruction count, not by latency |

## Not built

| Option | Estimated gain | Why not |
|---|---|---|
| A table-driven automaton over four interleaved parts of an array | 35 µs | Only for arrays of flat objects, and a second grammar in which a mistake is a leak |
| Two digests interleaved, with today's results | 15 µs | The two values belong to different events |
| References to repeats | Under 19 µs, [measured earlier](agent-flat-state.md#built-and-removed-references-to-repeated-bodies) | A new batch format |
| Keep large bodies in the service until a candidate needs them | Most of the 290 µs that size adds | They die with the process, and 26 MiB hold only two seconds of this benchmark |

Only the last reaches the target, and it gives up a promise. Equal bodies are already scanned once, a callee with the agent stores a hop's bodies alone, and a sampled-out event is not scanned or compressed.

## Result

docs/agent.md has three runs of the unchanged path beside `3e4ec1ee`: 452, 500 and 501 µs against 669, 658 and 707, and OpenTelemetry's 132, 127 and 141. That gain comes from the earlier entries.

Small requests took 91, 98 and 102 µs, where 74 to 89 were published before, and are within the error of `3e4ec1ee`'s 95, 119 and 94. The agent's own threads are unchanged at 42 µs, which is 20 below that release.
So the service's threads took about 55 µs against its 40. Whether that is noise, the `baggage` header or a later hook is not known.
