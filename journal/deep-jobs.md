# Where a deep job's time goes

## Problem

With 10 bugs and 23 correct flows inside checkouts of 15 to 40 services, 12 slots ended 8 jobs in 90 s and used 55% of their cores. With only two bugs, three of nine runs lacked the second report, for no known reason.

## Method

A temporary patch sampled each engine's stack 20 times per second and logged every plan and run. The candidates and reader examples of
`bin/fleet verify --depth 15-40 --rows 1,2,3,4,7,8,12 --seed 4` were then replayed one by one from cold sandboxes. The machine's load was 40 to 300 on 32 cores, so runs, process starts and CPU-seconds
are the measures. Each is from one replay, and CPU includes the engine's own start and the sampling.

## The profile of `0c45539a`

Four slots on nine cores, 8 jobs and 557 s of slot time:

| The engine | Share | Phase | Share |
|---|---|---|---|
| Waits for the service thread that runs | 50% | Threshold search | 34% |
| Waits for process starts | 24% | The oracle's experiments and probes | 17% |
| Computes | 16% | First starts | 13% |
| Reads procfs | 4% | References | 9% |
| Resets and reads stores | 4% | Minimization | 8% |
| Waits for reader lookups | 1% | Suspect schedules | 6% |
| Waits for a consumer or a timeout | 0% | Others | 13% |

**The guess that jobs wait was wrong.** A job is serial and keeps one core busy, and a worker has one slot for two cores. The jobs were long because they did work twice, or did work that no verdict used.

## Why the second report was missing

Each of these discarded a proof below the callers, or never tried it. The job then searched the whole traces, which took minutes. None gave a wrong verdict.

| Cause | How it showed | Before | After |
|---|---|---|---|
| A plan numbers its actors by their roots' starts. The check of the callers used the inner plan's numbers on the outer one, so it failed if one request had overtaken the other | An order that was both paid and cancelled had its proof after 20 s, and lost it | No report after 113 s and 34 starts | 44 runs and 10 starts |
| The test for the client's data took words from the encoded Redis command, and `*3` matched a hop number in the inner request | One lost update had no cut | 10 processes and 131 steps per run | 5 processes |
| A read that was in flight with a write was assumed to miss it, even if it had found that value. One cache hit became a miss and shifted every later turn | The proof was unwitnessed: "only production performed" a cache fill | No report after 47 s and 7 processes | Report after 7.8 s and 31 runs, with 4 processes |

The first two rows include the first change below. The third includes running production's order first below a long chain.

## Other changes

| Change | Own gain, until the report |
|---|---|
| A delivery's commands no longer count as roots. They had made the consumer live in every slice, and with it the path to every publisher | An oversell: 19 to 9 starts, and 63 to 40 CPU-s. A lost update: 6 to 4 starts, and 31 to 27 CPU-s |
| No probe of a reader whose accesses to the key are all stubbed. A checkout's counter has one reader for each service at which checkouts enter, and each started a process | A coupon's probes: over 87 s and unfinished, to 12 s |
| The readers of expiring keys run only if no other difference lasts. They were 37% of the stacks on a 400-service fleet | The coupon: 131 to 107 runs, and 108 to 93 CPU-s |
| The search below a long chain ends at an anomaly without a proof, since only a report counts there | A gift limit: 123 to 73 runs, and 154 to 119 CPU-s |
| That search also skips the clearing scopes, thresholds and further actors | Not measured alone. Those were 12 of 96 stacks |
| The callers start beside the reproduction, once a proof shows that they must run | The check of the callers: 13.2 to 3.5 s, at loads of about 150 and 115 |
| All surplus callees become live together; a scope that can only clear ends at its first lasting difference | Not measured alone |
| A probe's plan, a word's token and a protocol's driver are looked up once, and deliveries search only the publishes | Not measured alone. They were about 30% of the engine's computation |
| A slot that minimizes admits another job | Not measured. Minimization is a third of a reproduced job's time |

[The manual](../docs/slicing.md#time-to-report) has the result of all changes together. Alternating with its replays at depth 40, `0c45539a` took 88, 68 and 70 CPU-s for the oversell, and did not report
the lost update within 100 s in any of three. At depth 5 the two builds cost the same.

## A fan-out that looked like a spin

A depth-40 lost update had no interleaved run at all. Its caller sent one request to two services from one line, and the test for a spin lock compared the requests but not their addresses. The second call then
waited until no other actor could move, so every schedule was serial on the key. Without production's overlap, that could have ended as `refuted`. The first guess was that a schedule's counts ignore parallel branches.
The fix has a unit test, and the original workload was not run again.

## Rejected

| Option | Why not |
|---|---|
| End a step while only a JIT compiler runs | A thread may wait for a lock that the compiler holds, and would count as blocked |
| Keep one reader for each path of code to the key | It would help the fleet, whose services share their code, and no real shop |
| A class archive for all services | An archive needs the same first jar, and each service has its own. One of the JDK's classes [saves 6%](sandbox-speed.md) |
| One slot per core by default | A slot needs 3 GiB of half the memory, so a machine with 4 GiB per core would get 5 slots instead of 4 |
| Lower the priority of a minimizing sandbox | An unprivileged worker cannot raise it again for the next job |

The first version of the extra slots let a preempted slot's replacement start before its job had ended. The next job of the same conflict then waited for that job, and was abandoned with it. `SandboxFailureIT` showed this.

## A preview that loses its worker

The worker now sends the unminimized proof with the preview. The controllers hold the job's unminimized candidate anyway, and send both only to workers. A rerun can therefore mark the report `fixed`.
Tokenizing the proof without a rerun was rejected [before](report-first.md#the-preview), and minimizing on the new build would prove another program's race.

## What stands in the way

- On 400 services, a candidate was queued a median of 12 s after its harm, before any sandbox saw it.
- A proof needs 30 to 50 runs, one after the other. Each process's first request costs 0.4 s or more, and those of a path do not overlap.
- An anomaly without a proof makes every callee live that a refusal omits, repeats its experiments after each round, and starts all again for its fresh run. The gift limit took 31 starts, and the coupon 20.
- A correct flow that refuses a request goes through up to six scopes. Jobs without an anomaly took 45% of the slot time on 400 services, at 50 to 128 s each.
- Between machines, the clocks' uncertainty left some deep races undecided in production's order, and their jobs then tried every other scope.
- A probe never makes an inert key's code live. So a reader that decides by such a key is seen only if its handler runs for another reason.
