# A fleet whose harm is known without the detector

## Problem

Recall and false reports need ground truth. A label that says "this flow is a bug" is not enough: the race may never fire
in a run, and a flow labelled correct may be wrong. Either would be charged to the detector.

## Ground truth

| Option | Decision |
|---|---|
| Labels only | Rejected, for the reason above |
| Shared Zipf keys, reconciled at the end | Not built. It gives no time of harm, and two errors can cancel |
| Services report their own races | Not built. The detector would record those markers |
| A fresh entity per trial, audited at once | Chosen. Each harm has a time, and a bug and its twins share one check |

The price is that a planted race has a quiet key, which is easier to analyze than a busy one. The two hot rows and the
checkouts' Zipf counters cover busy keys. Trials write only through services, since a direct write to Redis would be an
unrecorded change and would rightly make a witness incomplete.

Results of `bin/fleet audit`, with no agent:

| Options | Bugs that did harm | Trials of correct flows | Harms in those |
|---|---|---|---|
| `--seed 6 --plain --seconds 40 --trial-rate 3` | 29 of 29 (3,207 harms in 3,362 trials) | 7,922 | 0 |
| `--seed 7 --seconds 30 --trial-rate 3` | 29 of 29 (1,268 in 2,522) | 5,943 | 0 |
| `--seed 8 --fixed --twin-copies 0 --seconds 20 --trial-rate 3` | none planted | 1,745 | 0 |
| Seeds 2-5, `--twin-copies 2 --seconds 15`, on two cores | 116 of 116 | 1,549 | 0 |

## Detecting a replay's call at the gateway

A marker header would depend on the product. Remembering every request takes unbounded memory, and the payment bug
repeats requests legitimately. Instead a trial opens its reference at the gateway and closes it after the audit, and any
call to a closed reference is counted. A replay that reached the gateway while its own trial was still open would be
missed; charging trials are normally much shorter than the time to a replay.

## The fixed build

A run-time flag would leave the jar's digest unchanged. A second source tree would duplicate the twins. So the two jars
have different entry points, and the fixed one serves each bug's endpoints with a twin. Several twins exist only for this:
a bundle's seed holds the bug's keys and types, so "use hash fields" cannot be the fix for a cart stored as a string.

## Failures

- The external-lock twin never opened its gateway reference. It spun until the timeout, and the gateway counted 54,072
  calls as replayed. That accident showed that the counter works.
- Row 17's audit waited for both attempts of a retried call. On two overloaded cores 9 trials timed out, apparently because
  the first attempt had expired before it was sent. The audit now waits for the credit.
- In that run, 0.5 trials per second of 161 flows overloaded two cores before any agent was attached. The default on
  up to four cores is now 0.15, and a 15 s run of those flows takes 33 CPU-seconds including start-up.
- On 250 machines the 40-hop chain's trials timed out, up to eight per run. Replay and the agent were suspected, but these were live
  trials. With seed 1 the chain uses Lettuce, which each of 40 cold JVMs initialized in turn. Without the agent, on one machine, the first two
  trials took 46 s; with a warm-up request to every instance they take 4 s. The fix has not run on several machines.

## Cost per hop

Service CPU per checkout hop in microseconds, three consecutive 5 s samples at 40 checkouts per second on two cores. The
machine was busy, and the pairs ran side by side, not alternately.

| Setting | Warm-up | Samples |
|---|---|---|
| C1 only | 10 s | 1,346, 1,222, 1,025 |
| C1, common pool parallelism 2 (chosen) | 10 s | 1,039, 981, 994 |
| The same | 90 s | 1,095, 1,168, 1,154 |
| With C2 | 90 s | 1,050, 1,010, 1,145 |
| With C2, run alone | 40 s | 1,328, 1,405, 1,394 |

C2 was expected to help clearly. It gained about 6% after 90 s, and cost more while it was compiling, so it stays off.
Of about 75 profile samples, 56 were in the JDK's HTTP client, 5 in its server and 6 in JSON. At this cost, 30,000 checkouts
per second need about 940 cores before the agent. The next thing to try is another HTTP client for checkouts.

## Time to report against release `3e4ec1ee`

`bin/fleet verify --services 40 --seconds 20 --seed 77 --timeout 50 --json` ran alternately on a 32-core AMD EPYC virtual machine, each commit with its own fleet: 34 bugs and 72 correct flows, without `--depth`.
An [ingestion run](collector-performance.md#against-release-3e4ec1ee) preceded each run. Times are from a bug's first harm to its first report, over the reported bugs only.

| Commit | Run | Reproduced | Reported | False reports | Upper median, s | Slowest, s | Reported within 30 s | Replays left | Wait for the host's CPUs, s |
|---|---|---|---|---|---|---|---|---|---|
| `3e4ec1ee` | 1 | 34 | 34 | 0 | 28.6 | 63.7 | 20 | 315 | 12 |
| `9ff9a0bb` | 1 | 34 | 26 | 0 | 30.5 | 68.8 | 13 | 488 | 23 |
| `3e4ec1ee` | 2 | 34 | 34 | 0 | 28.5 | 68.8 | 19 | 380 | 3 |
| `9ff9a0bb` | 2 | 17 | 15 | 0 | 40.7 | 81.3 | 4 | 978 | 1,406 |
| `3e4ec1ee` | 3 | 30 | 30 | 0 | 36.5 | 73.6 | 12 | 731 | 760 |
| `9ff9a0bb` | 3 | 34 | 26 | 0 | 36.0 | 77.5 | 11 | 696 | 293 |

**There is no gain.** In the one pair on a quiet host, `9ff9a0bb` was 2 s slower by the median and 5 s by the slowest report, and left more replays. The last column sums all virtual CPUs and includes the ingestion run.
Contention of the host is the likely cause of the two runs that missed bugs, and it prevents a closer comparison.

The release reports every reproduced race. In runs 1 and 3 of `9ff9a0bb`, the eight unreported bugs were anomalies, which their expectation `REPRODUCED` permits, so the medians cover different bugs.
In its run 2, 17 bugs were still pending, and `last-unit/check-first`, which should be a report, was an anomaly. Its three runs had anomalies on 5, 1 and 3 correct flows.

No queue drained, so every run exited 1, and a false report from a remaining replay would not have been seen. The timeout also truncates the times. The [slowest reports of `26d2825e`](closed-proofs.md), 101 to 123 s, were measured with `--timeout 120`.

An earlier attempt lost two of the newer build's three runs: `verify` was still waiting for the queue when the outer timeout ended it, and its output went through a pipe. Set `--timeout` below the outer limit and write the output to a file.
