# Sandbox speed

## Problem and floor

A proof is about 12 runs of 5-20 steps, and its last reproduction runs on freshly started processes. A refutation needs no
restart. At the goal of 1 ms per step the runs would cost 0.2 s, so the floor of a proof is one start of each live
service, which for a fleet JVM with Jackson and Lettuce is about 2.4 CPU-seconds.

## First pass

`bin/bench sandbox --burst 0` on 10 fleet reports that cover all six harms. The machine's load average was 55-130 on 32
cores, so the four builds ran side by side, twice, and only CPU time is compared. Figures are CPU-seconds per job.

| Build, each adding to the one above | First proof | Later proof | Rerun | Refutation |
|---|---|---|---|---|
| First working version (C1 only, serial GC, parallel starts) | 18.6, 22.8 | 7.15, 7.61 | 1.68, 1.79 | 1.32, 1.21 |
| No bytecode verification in services | 18.2, 20.2 | 6.76, 7.28 | 1.62, 1.81 | 1.26, 1.26 |
| Cheaper thread scans, one compiler thread | 16.1, 15.3 | 6.03, 6.29 | 1.24, 1.42 | 0.77, 0.78 |
| Class data sharing (removed again) | 18.8, 18.1 | 5.90, 5.86 | 1.13, 1.39 | 0.78, 0.79 |

### Thread scans

The estimate from a tight loop was 0.5 ms per detection. Measured in place it was 8.3 ms of CPU: there were 204 threads
rather than 110, a detection took 2.1 scans, and threads in `accept` or a pipe read fell back to opening `stat`.
Remembering each thread's last wait function, polling one busy thread at a time and polling less often gave 4.6 ms.
That still misses the 1 ms goal. The cost is two procfs reads per thread and scan. A process's CPU clock could replace
half of them, but Java 17 cannot call `clock_getcpuclockid`. Skipping threads that have been idle would be faster and wrong:
pools hand work to their longest-idle thread.

### Class data sharing per slot

Commit 822b7b4 builds a static archive from the class list of a used process.

- With the agent's classes in the archive, JDK 17.0.15 crashed in C1 at every start. Without them it ran.
- Building the archive costs 6 CPU-seconds per slot. Over 11 proofs the totals were 77.8 and 76.7 with it, 76.4 and 78.2 without.

About 9% per proof in the long run did not justify a feature that had crashed the JVM.

### Spare processes

Not built then. A service writes to its stores while it starts, so a spare would have to be held at its first connection, where
its connect timeouts run in real time. Spares would also save no CPU.

## Second pass

Unless a figure names the quiet machine, it is CPU time on 8 cores of a 32-core machine at a load average of 40-130, with the
compared builds running side by side.

### Where the time went

| Work | Profile | Floor |
|---|---|---|
| Warm refutation, 1.06 CPU-s | Host 78%, of which 68% was thread scans. The host had 330 threads and the services 120 | The services' own 0.23 s |
| Start of a fleet service, 2.7 CPU-s | Class loading 32%, C1 19%, lambda linking 7%, the agent's transformers 5% | 1.3 s without the agent and with an archive |
| Start of a Spring Boot service, 9-15 s | Class loading 35%, nearly all from nested jars; C1 18% | |
| Cold Spring proof, 36 s | Two starts in a row, and 6 s of runs | One start |
| 74 of a fleet's queued jobs after the first four changes, 256 CPU-s | Starts 48%, services' runs 22%, scans 12%, rest of the host 18% | |

A new report needs one fresh start of each live service, 1.9 on average. For 29 bugs that is 150 CPU-s, or 5 s on 32 cores. The slowest report is a
bug without an anomaly, such as write skew, so it also waits for one replay of most benign signatures. At the services' own cost that adds
about 2 s, and windows and trace assembly take a few more.

### Each change

| Change | Own gain | Kept |
|---|---|---|
| One thread for all connections of a private Redis | Host CPU for 28 warm refutations 27.6, 32.8 s to 15.0, 13.9 s; 63 host threads | Yes |
| Run production's order first on cold processes | 22 of 28 cold proofs need no second start: 61 starts for 51 live processes, where there were about 100 | Yes |
| Exchange two instances' processes, to reveal process ids as noise | Makes the row above and reruns work with two instances; not measured alone | Yes |
| No restart for a root cause that the worker has reported | 13 of 46 proofs in one fleet run took about 2 s instead of 5-11 s | Yes |
| Screen stateful services on warm processes | A refutation with a sequence number in memory takes no restart, instead of one per run | Yes |
| Start up to 5 processes together for stateful proofs | Not measured: the machine had no idle core | Yes |
| Scan only once a task reaches a gate; skip `stat` for running threads | Host CPU 8.9, 7.5 s to 7.8, 6.6 s | Yes |
| Class archives shared by a worker's slots | A start 2.62-2.79 s to 1.99-2.18 s. 16 proofs, the first 5 or 6 without the archive: 8.03 to 7.52 s each | Yes |
| `-XX:MetaspaceSize=256m` | None on the fleet. The collections that it avoids were 2.3% of a Spring start | Yes |
| Start every slot's host before its first job; start a partly cold anomaly all fresh | Not measured alone | Yes |
| One CPU clock per process through JNA (commit 2c5db69) | 38% fewer procfs reads, but 2.07-2.52 s of host CPU per job against 2.15-2.70 s | No |
| Keep the warm process beside its fresh replacement (commit 434d58b) | 95.6 to 94.7 s for 25 jobs | No |
| One archive of JDK classes for all services | 6% of a start | No |
| Higher compile thresholds, less inlining, transparent huge pages | None | No |
| Pin a sandbox to one core | 15% less CPU for a warm job, but its starts could no longer overlap | No |
| 7 slots per 8 cores instead of 4 | Quiet machine, slowest report: 39.0 against 38.9 s on 16 cores, 27.9 against 26.0 s on 32, for 45% more CPU | No |

Rejected without building:

- Counting a process as fresh if it has only served other keys. It would remove most restarts, but a value cached from another job's seed could cause a harm that no rerun shows.
- Restoring a process from a checkpoint. CRIU needs capabilities that the sandbox lacks.
- Skipping the scan when one task goes straight to its next gate. At most 10%, and it makes determinism depend on a heuristic.

### Wrong guesses and faults found

- The scans were blamed on the services' threads. Most belonged to the host: two for each Redis connection.
- The cold run first had to name the same keys as the minimal schedule. Generated SQL ids differ in every run, so Spring proofs kept restarting. It now also counts with the same root cause.
- A restart preferred any idle process of the service, including a used one, so a "fresh" reproduction could run warm.
- A wall-clock profiler signals every thread, so a profiled host never became quiescent.
- The archive crash of the first pass reproduced, in C1 on the agent's shaded ASM. The agent's classes stay out of the archive.

### Queue order

Three witnesses of one anomaly were leased at once. With Spring services their duplicate proofs held all four slots for 25 s while another bug waited. A
signature now gets a second slot only while fewer than a quarter are busy.

With 116 bugs, 2 to 6 without an anomaly were unreported 140 s after the traffic, although 956-1,035 jobs had run on about 760 signatures. Repeated anomalies took a quarter
of the leases, and half of the rest went to the newest class, usually of a tested signature. The newest class of an untested
signature now comes first. The same change cut repeats to one lease in seven. In one run, every bug without an anomaly was then reported within 198 s, but the 90th
percentile rose from 70-85 s to 117 s and three bugs with an anomaly were missed. An oracle change made in between explains at least one of the misses. Repeats got their
quarter back, and that combination has not been measured.

One of the three earlier runs (seed 65) made a false report. The script kept only the first lines of the errors, so its flow is unknown. It did not recur in two more runs of
that seed, one of them on the same build. A chance false report from masked ids was fixed at about that time, and may be the same one.

## What is left

Slots do not share warm processes, so more slots mean more first starts: 70, 87 and 111 starts for the same fleet on 1, 2 and 4 workers. A benign job runs up to
48 schedules before the next signature gets its first. Classes in a Spring Boot jar's nested jars are not archived.

## A crash on multi-release jars

With class archives, three of three PostgreSQL fleet runs had a service JVM crash in the sandbox. The one run that showed
its frame had a SIGSEGV in `check_shared_class_file_load_hook`, where the JVM rereads an archived class for an agent. pgJDBC has
a class that exists only under `META-INF/versions`. With versioned classes left out of the list, the next run used its
archive, had no crash and found 9 of 9. The worker's own JDK decides which versions count, so a class for a newer JDK can still be archived.

## Third pass: after the oracle by experiment

A refutation now takes 9 to 17 runs, a proof 35 to 75 with its minimization, and one benign cache-miss counter about 400.

### Profile

Stack samples of the hosts' main threads, 10 per second, on `bin/fleet verify --services 12 --seconds 20` with 12 rows, on 8 cores of a machine at a load average of 50-90.

| Share of slot time | Work |
|---|---|
| 66% | Runs. 31% waits for a busy thread, 17% for the next gate, and 12% reads procfs |
| 28% | Process starts |
| 38%, within the above | The oracle's experiments. Masking noise takes 24% |
| 16%, within the above | Minimization |
| 13%, within the above | Plans with workflows or further actors |

The busy thread was guessed to be a JIT compiler, but was one in only 18% of those waits. In the services' request threads, half of the samples
opened the first Redis connection, and 29% were class loading. A fresh process thus costs much more than its start.

### Changes

| Change | Own gain |
|---|---|
| A minimization trial runs only the proven plan, and its schedule first | For two actors, 6 runs fewer per trial, plus the earlier plans and schedules. With the kept warm processes, 7.5-9.3 s per proof became 5.3-5.8 s |
| A proof that equals a report's ends after one repetition | 5 runs fewer, and no start even if another worker made the report. Not timed |
| [First replays before repeated work](replay-scheduling.md#repeated-work) | Proofs per bug found fell from 1.33-1.41 to 1.14-1.24 |
| Warm processes survive the fresh reproduction, and Lettuce and Netty register no flight recorder events | One side-by-side run of 6 bugs at a load average of 130-220: 3.3 to 2.0 s per minimization trial, and 20.9 to 17.6 s per proof. The slowest report was later, 86 instead of 79 s |

All together, alternating on a 32-core virtual machine whose host was contended (690-1,190 s of vCPU wait per run), with
`bin/fleet verify --seconds 20 --timeout 40`:

| Build | Bugs reported at the timeout, of 34 | Jobs completed | False reports |
|---|---|---|---|
| 8231545 | 15, 17, 23 | 58, 65, 80 | 0 |
| With the changes | 21, 25, 29 | 79, 84, 109 | 0 |

Contention fell from run to run, which favours the second row. Release 0.1.0 reported its 29 bugs in 30 s on an uncontended machine, so the regression is not undone.

### Not solved

- Refutations averaged 0.7 process starts, because each of 16 slots starts each service itself. Processes could start while a worker is idle, but
  only after their stores' identities and start-up replies are known.
- A spare for the fresh reproduction was not built. It saves no CPU, and a starting service writes to the stores of the running experiment.
- A stored process id is not masked, because no repetition changes it. The fresh reproduction then differs, and every run gets fresh processes: 17 to 67 starts and up to 104 s for one inconclusive job.
- A changed build still replaces its slot's whole host, because the overlay mounts keep the old file.
