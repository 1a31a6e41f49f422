# Sandbox speed

## Problem and floor

A proof is about 12 runs of 5-20 steps, and its last reproduction runs on freshly started processes. A refutation needs no
restart. At the goal of 1 ms per step the runs would cost 0.2 s, so the floor of a proof is one start of each live
service, which for a fleet JVM with Jackson and Lettuce is about 2.4 CPU-seconds.

## Changes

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

### Class data sharing

Commit 822b7b4 builds a static archive from the class list of a used process.

- With the agent's classes in the archive, JDK 17.0.15 crashed in C1 at every start. Without them it ran.
- Building the archive costs 6 CPU-seconds per slot. Over 11 proofs the totals were 77.8 and 76.7 with it, 76.4 and 78.2 without.

About 9% per proof in the long run did not justify a feature that had crashed the JVM.

### Spare processes

Not built. A service writes to its stores while it starts, so a spare would have to be held at its first connection, where
its connect timeouts run in real time. Spares would also save no CPU.

## What is left

Restarts are about three quarters of a proof's cost. Slots do not share warm processes, so each pays its own first start.
