# Cheap steps, runs and starts

## Problem

At depth 30 a step cost 38 ms of the engine's CPU ([profile](deep-checkouts.md)). A scan read two procfs files for each of about 800 threads, 220 of them the router's own.

All figures below are from 4 pinned cores of a shared 32-core machine at a load average of 20 to 90, and from one run unless they say otherwise. They show proportions only.
Each replays stored candidates in one sandbox. A procfs read cost 4 to 5 µs there, against 2 µs in a tight loop.

## Ending a step

| Option | Verdict |
|---|---|
| End the step when the agent reports the next gate | Rejected. Before that gate a task may have forked another, or left a monitor that another waits for, and no hook sees a monitor's exit. The report now only says when and where to begin a scan |
| One CPU clock per process | Rejected. It needs native code, misses a thread that is runnable but has not run, and is not exact for the engine's own process |
| Scan only processes that the host has written to | Rejected. Stores write to services directly, so it needs a model of each client |
| Scan the *entry threads* of an idle JVM, and all threads of a woken one | Chosen |

A JVM's futexes are private, so another process can wake it only through a thread that waits on something else. A plain service has 3 or 4 of those among about 20, by estimate. The kernel's wait channel says which they are, so the rule still knows no library.
PostgreSQL shares its futexes, so every thread of a process that is not a JVM counts.

The checks go round the threads until one whole round shows no change, and a thread that has run moves to the front. The same rule applies to the processes. That replaced a list of recently active threads and a second full pass.

A real timer can wake an idle JVM unseen. That was a matter of chance before too. Start-up, and a step with no visible effect, still read every thread.

The host now waits for listeners, agents and plain HTTP on one selector, and holds a thread only while it parses or writes. Each child's output reader and reaper are read only once a thread blocks on a full pipe or a process exits.

| One proof with 14 live services | Before | After |
|---|---|---|
| Threads of the host | 127 | 55, of which 30 are skipped |
| The same ten runs, side by side | 22.4 s | 10.6 s |
| Host CPU per run of two checkouts | About 1.9 s | Not isolated |
| procfs reads per step | About 800 by count | 210 to 245 |
| Detector CPU per step | Not isolated | 0.75 to 1.4 ms, once warm |
| Engine thread CPU per step, with planning and judging | Not isolated | 1.4 to 2.7 ms |

The two changes were not measured apart. The goal of 1 ms per step is met by the detector alone at best. With one corpus service and PostgreSQL a step takes 143 reads and 0.7 ms. With four Spring services it takes 260 to 305 and 0.9 to 1.7 ms, partly for about 25 idle database connections.

Removing the entry threads fails four of the detector's five tests, and removing the output and reaper rule fails two.

## Runs

With cheap steps, stack samples of six corpus jobs showed over half of the wall time in reading SQL tables. Each reset, snapshot and access resolution read every table of the schema, and a flow uses two or three.
One prepared query now finds the tables that have rows.

| Corpus set 4, wall time | Before | After, but with resets unchanged |
|---|---|---|
| An inconclusive job on warm processes | 7.0 s | 3.7 s |
| Four proofs | 21.3, 11.7, 13.6, 13.1 s | 13.1, 6.8, 6.8, 7.9 s |

The first version reset every table if the schema had any trigger, and those resets were 21% of what remained. It now repeats the query after each table that it changes, which was not timed on these jobs.

## Starts

CPU of one start until the service listens, as the range of 3 to 5 starts for the plain service:

| Change | Plain service | Spring Boot and JPA, one start |
|---|---|---|
| None | 1.4 to 1.8 s | 6.6 s |
| No agent | 0.9 to 1.1 s | |
| An archive of the JDK's classes, for all services | 1.3 to 1.6 s | |
| The service's own archive | 1.3 to 1.6 s | Not measured. Building it takes 24 CPU-s |
| With the agent's classes in the archive, with or without ASM | The JVM crashes | |
| Compile thresholds four times as high | 1.6 to 1.9 s | 7.0 s |
| Less inlining | 1.4 to 1.8 s | 7.1 s |
| A larger initial heap; huge pages | | 6.9 s; 7.2 s |

None was adopted. All weaving is about 12% of a plain start and 6% of a Spring start, which bounds the gain of a cache. The rest is the service's own class loading, 42% on Spring, and the compiler.
So a start can be avoided or hidden, but hardly made cheaper.

A spare now starts beside the runs. It gets no answer to anything that could reach a store or another process, and its messages are served once it is assigned. A client's connect timeout runs in real time meanwhile, so a spare that has waited for 5 s is discarded.
It saves no CPU, and at most the time of the runs that it overlaps. That gain was not measured.

Measuring memory listed all processes once for each warm service, under the pool's lock and every 3 s. It now lists them once.

## Checks

Seven bundles of the fleet's rows 1, 11, 14, 17, 18 and 19, which cover consumers, monitors, timeouts and work after a response, reproduced in 105 of 105 reruns at a load average of about 100. The reruns shared warm processes.
Nine flows of corpus set 4 gave 5 of 5 bugs reproduced, and no finding on the 4 correct flows was a report or an anomaly.

## What is left

- A proof on warm processes spends about a fifth of its time on the fresh start. The fresh process's first request, which opens its Redis client, adds to that.
- A warm job keeps about one core busy, and a worker has one slot for every two cores. Four slots instead of two on 4 cores drained one small fleet in 70 s against 73 s, with 27 starts against 18. Other work shared those cores, so that needs an idle machine.
- Idle connections of warm services to a private SQL server are still read at each step.
- A cold job starts PostgreSQL before its services. Both could start together.
- Slots share no processes, so each starts its own.
