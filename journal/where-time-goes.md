# Where the time goes

The main job is to turn a bug's first harm into a report. [`bin/scale timeline`](../docs/fleet.md#where-the-time-goes) prints the figures.

## The fifth peak

[This run](../docs/performance.md#the-peak) is the first at full size in which every stage kept up while healthy. The first column covers its 305 healthy seconds and the 9 bugs that did harm. The second covers the next 515 s, with four faults, 31 harmful bugs and 92 correct flows.

| Measure | Healthy | Four faults and four waves |
|---|---|---|
| **First harm to report** | 7 of 9, after 9 to 154 s | 16 of 31, after 67 to 381 s |
| **The hardware's limit,** counted [below](#the-limit) | 3 s. The median of 88 s is 29 times that | |
| *Seconds from first harm until half; 90%; the last of the bugs* | | |
| Witness found | 3.1; 4.3; 4.3 | 3.6; 11; 11 |
| Accepted by the leader | 3.1; 4.6; 4.6 | 8.6; 15; 45 |
| Candidate assembled and queued | 11; 65; 65 | 15; 68; 118 |
| Leased | 7.4; 65; 65 | 16; 71; never |
| Harmful schedule found | 30; 257; 257 | 77; 346; never |
| Reported | 88; never | 381; never |
| *Half; 90%; the last of the collectors* | | |
| Median batch, created to acknowledged | 109; 116; 134 ms | |
| Median window, end to decided | 3.4; 3.7; 3.8 s | |
| Analysis thread, share of a core | 22; 29; 40% | |
| *Median; slowest 1%* | | |
| Checkout, with its audit | 144; 1,280 ms | 112; 1,152 ms |
| Batch, created to acknowledged | 111; 301 ms | 132; 2,224 ms |
| *Computing; sending and other kernel work; disk wait; stolen; idle, in % of the cores* | | |
| Collectors | 23; 15; 0.3; 4; 58 | |
| Controllers | 16; 16; 1; 6; 62 | |
| Sandbox workers | 47; 18; 0; 7; 29 | |
| Fleet hosts | 36; 28; 0; 6; 31 | |
| *Slot-seconds: refuted; reproduced; inconclusive; unfinished at the end* | 9,384; 4,844; 1,602; 1,512 | 8,723; 18,473; 4,491; 29,712 |
| **Waiting for what** | Three bugs were queued only after 64 s, which is the longest wait for a delivery. The others waited for their own jobs | Cores: up to 102 jobs ran on 96, and a validation took up to 229 s instead of 47 |
| **Why the last were last** | More work: a payment that races with its cancellation took 261 runs | Waiting for others, mostly further classes of flows that were proven already |

| What stands in the way | Measurement |
|---|---|
| A flow is proven once for each of its classes | One coupon had seven jobs of over 100 s, although the first gave its report |
| A deep job is serial, and its validation starts every service | 100 to 290 runs, and 18 to 46 processes |
| Clock uncertainty of some milliseconds | Three bugs were `inconclusive` because their few occurrences overlapped by less. The checker also rejected schedules that contradicted production's order of outside calls |

## After the leader's fixes

[This run](peak.md#the-leader-and-the-sandboxes-after-their-fixes) had the real numbers of services, emitters, collectors and workers, but a sixteenth of the live checkouts. `bin/scale timeline` covers its 320 healthy seconds, with 18 bugs.

| Seconds from the first harm | Half | 90% | Last |
|---|---|---|---|
| Witness found | 2.3 | 3.4 | 3.8 |
| Accepted by the leader | 2.6 | 4.2 | 6.2 |
| Leased | 4.3 | 85 | 98 |
| Harmful schedule found | 27 | 200 | 235 |
| Reported | 223 | Never | Never |

| % of the cores | User | Kernel and interrupts | Stolen | Idle |
|---|---|---|---|---|
| Collectors | 18 | 13 | 2 | 66 |
| Controllers | 13 | 12 | 1 | 74 |
| Sandbox workers | 42 | 13 | 2 | 43 |

| Slot-seconds | Replays | Starts | Search | Proof | Minimization |
|---|---|---|---|---|---|
| Reproduced, with an anomaly in production | 38 | 382 | 1,098 | 1,299 | 612 |
| Reproduced, a near miss | 32 | 292 | 806 | 451 | 389 |
| Refuted | 1,444 | 639 | 2,872 | | |
| Unfinished | 21 | 482 | 1,590 | 611 | |

**Why the last were last.** The time is now inside the jobs, which are serial, on workers that are 43% idle. Two stale cache fills waited 85 and 98 s for a lease. The validations of oversells and double charges took up to 178 s, and 7 bugs ended as anomalies.

## The fourth peak

[This run](fourth-peak-measurements.md) is the first with healthy collectors. The third peak, on `16e159c7`, is beside it: [its leader collapsed](leader-overload.md), and a model tester measured it. Ten bugs and their twins began to race at once in each.
The shares are of the 85 s around the first harms. Later stages of the fourth include the leader's stall from 225 to 314 s, and two changes of the leader.

| Measure | Third: 42 collectors, 26,000 checkouts/s | Fourth: 36 collectors, 27,000 checkouts/s |
|---|---|---|
| **First harm to report** | None of 10 within 160 s | 5 of 10, after 129 to 378 s |
| **The hardware's limit,** counted [below](#the-limit) | 3 s | 3 s. The fastest is 43 times that |
| *Seconds from first harm until half; 90%; the last of the bugs* | | |
| Witness found | | 3.0; 7.5; never |
| Its windows complete, and offered | Never | 4.6; 37; never |
| Accepted by the controller | | 16; 368; never |
| Candidate assembled and queued | | 65; 368; never |
| Leased | | 65; 368; never |
| Harmful schedule found | | 193; 372; never |
| Reported | | 378; never |
| *Half; 90%; the last of the collectors* | | |
| Median batch, created to acknowledged | 112; 121; 160 ms | 117; 124; 135 ms |
| Median window, end to decided | None was decided | 3.7; 4.2; 4.3 s |
| Analysis thread, share of a core | 58; 71; 80% | 24; 30; 35% |
| *Median; slowest 1%* | | |
| Checkout, with its audit | 208; 1,536 ms | 192; 1,408 ms |
| Batch, created to acknowledged | 114; 907 ms | 118; 330 ms |
| *Computing; sending and other kernel work; disk wait; stolen; idle, in % of the cores* | | |
| Collectors | 32; 16; 0.4; 4; 48 of 168 cores | 16; 17; 0.3; 6; 61 of 144 |
| Controllers | 44; 19; 0.3; 5; 32 | 16; 14; 0.4; 13; 57. The leader had 5% idle |
| Sandbox workers | 2; 3; 0; 1; 94 | 17; 8; 0; 3; 72 |
| Fleet hosts | 39; 27; 0; 6; 28 | 41; 27; 0; 7; 26 |
| **Waiting for what** | Every window and job waited for the leader | Offers waited for the leader's quota, and candidates for deliveries |
| **Why the last were last** | All waited for others | Two hot rows waited 189 and 365 s for their acceptance, and then took 5 s |

| What stands in the way | Measurement |
|---|---|
| One leader decides every offer, and stores and leases every job | 480 offers, 10 candidates and 10 verdicts per second saturated half a core. A leader with two whole cores reached about 20 verdicts per second |
| Harmless classes | 98% of the classes had no replay within the 85 s |
| The wait for deliveries and other evidence | Four of nine accepted bugs waited 22 to 63 s to be queued |
| [A deep proof](whole-run-validation.md) | 80 s or more from lease to report, with the leader's stall |

## The second peak

Ten bugs and their twins began to race at once, inside checkouts of 15 to 40 of 400 services, with 32 sandbox cores. [Its measurements](second-peak-measurements.md) describe both runs.

**The full-size column is not that of a healthy cluster.** Its collectors fell behind just as the races began, after a profiler had been attached to three of them. So the second column shows the healthy path,
on a quarter of the load and with analysis in slices. Each column is one run. With nine or ten bugs, the 90% and the last are nearly the same bug.
Further workers joined 96 s and 72 s after the first harms, when all but one of the reporting jobs had been leased.

| Measure | Full size: 256 machines, 24,200 checkouts/s | A quarter: 81 machines, 5,700 checkouts/s |
|---|---|---|
| **First harm to report** | 5 of 9, after 62 to 132 s | 8 of 10, after 9 to 80 s |
| **The hardware's limit,** counted [below](#the-limit) | 3 s. The median is 44 times that | 3 s. The median is 11 times that |
| *Seconds from first harm until half; 90%; the last of the bugs* | | |
| Witness found | 36; 40; 40 | 2.4; 2.5; 3.7 |
| Its windows complete, and accepted by the controller | 55; 81; 81 | 2.5; 2.5; 3.7 |
| Candidate assembled and queued | 57; never | 6.9; 8.2; 8.3 |
| Leased | 87; never | 7.4; 8.2; 8.3 |
| Harmful schedule found | 117; never | 24; 104; never |
| Proven and reported | 132; never | 34; never |
| Minimized | 155; never | 61; 217; never |
| Of the time to each report, waiting for process starts | 1 to 6 s | 1.5 to 8 s |
| *Half; 90%; the last of the collectors* | | |
| Median batch, created to acknowledged | 3.6; 4.5; 6.2 s. Before the races: 335; 447; 476 ms | 109; 116; 116 ms |
| Median window, end to decided | 26; 26; 27 s. Before: 11; 12; 13 s | 1.8; 2.3; 2.3 s |
| Timely windows after a collector's loss | Not run under load | 4.0; 4.9; 4.9 s |
| Timely windows after a zone's loss | Not run | 60; 125; 125 s, with the zone back after 75 s |
| *Median; slowest 1%* | | |
| Checkout, with its audit | 240; 1,920 ms | 64; 640 ms |
| Batch, created to acknowledged | 3.8; 14.8 s. Before: 320; 3,161 ms | 109; 243 ms |
| Of that, inside the collector | 147; 474 ms | 104; 223 ms |
| *Computing (user code); sending and other kernel work; disk wait; stolen; idle, in % of the cores* | | |
| Collectors | 33; 15; 0.3; 8; 44 | 29; 13; 0.6; 6; 52 |
| Controllers | 16; 6; 0.2; 1; 77 | 10; 8; 0.5; 7; 75 |
| Sandbox workers | 43; 17; 0; 3; 37 | 55; 18; 0; 11; 17 |
| Fleet hosts | 36; 25; 0; 12; 27 | 37; 20; 0; 8; 35 |
| Collectors' MB/s sent, which counts each packet on three interfaces; written | 1,735; 341 | 424; 154 |
| *Slot time: process starts; search; proof; minimization* | 28; 70; 2; 1% | 20; 65; 7; 8% |
| **Waiting for what** | Batches waited in the emitters for credits, and credits for the slowest collector's analysis | A bug waited for its own job, which runs on one core |
| **Why the last were last** | Slower machines: for 20 s one analysis thread was 94% busy while the median one was idle. Two bugs then stayed incomplete, one was inconclusive and one an anomaly | More work: the last report's search took 35 s and its proof 36 s. Two bugs ended as anomalies |

The shares are from `/proc/stat`, over the 85 s and the 70 s after the first harms and the 12 to 18 s before them. The tunnel's process is about 5% of a collector's cores, and is counted in the first two shares.

### The limit

It counts what any proof by replay needs on that hardware. The racing checkouts end and are stored twice (0.1 s). Eight deep slices of about seven processes and two of one start, at the measured 1.3 s
each, on 32 cores (2.4 s). Each bug then needs five runs of two checkouts: two serial orders, the race, and two repetitions (0.6 s at an unloaded checkout's 64 ms). It leaves out the twins and the harmless classes, which a perfect order would run later.

### What stands in the way

| Obstacle | Measurement | What would remove it |
|---|---|---|
| A proof is a long serial search | 17 to 72 s from lease to report for a deep bug, of which process starts are 4 to 8 s. In the second rehearsal, jobs had up to 235 runs of 0.5 to 0.9 s, and 43% of the stack samples waited for quiescence | Fewer runs before the report, and one job's experiments on several cores. More workers do not help: every bug had a slot within 9 s |
| Assembly of a deep candidate | 4 to 6 s, against 0.2 s for a hot row. It waits for deliveries of queue messages that nobody consumes | Knowing which queues have no consumer |
| One-second windows and their seals | 2.4 s, which is most of the limit | Offering a witness before its window is sealed |
| Every collector waits for the slowest | With 33 collectors, all withheld credits at once from 82 s on, before any profiler. In the collapse 44% of their cores were idle | Slices are in, but not tested at full size. The watermark is still the minimum over all emitters |
| One analysis thread for each collector | At 21,200 checkouts/s it is 46% busy on the median collector, and 71% on the busiest. Pairing is over 80% of it | Several threads, or fewer pairs on counters and logs |
| The replay after a zone's loss | It gained 2.3 s per second on 250 s of log, with 52% of the cores idle. It started again when the zone returned, and without any load it still gained only 2.5 s per second | Pacing by the idle cores, and not retaining the log for sampled classes |
| Deferred classes during incomplete windows | They rose from 15,000 to 460,000, and judging them then was the collectors' busiest thread | A bound on them |

The aim of twice the limit, 6 s, is missed even by the hot rows, at 9 and 10 s.

### Between the tables

The same fleet as column A below, at 70 checkouts/s, ran after the first changes to the queue and the proofs and with six slots on each worker. Six of nine harmful bugs were reported, after 7 to 53 s, where two had been.
The changes were not measured one by one here, and the first run's fleet was saturated.

## The first table, below full size

**This is not the full size.** Column A ran on 18 machines: 400 services in 404 JVMs at 150 checkouts/s, six two-core collectors and 32 sandbox cores. Its fleet hosts were saturated.
Column B ran on one machine: 40 services, on nine cores that other work also used, so it shows only what starvation does. Both are one run of `f608feec`'s product code, in which 10 bugs and their twins began to race at once.
Column C is what [the first peak](first-peak-measurements.md#the-peak) measured, at full size but after a collector's loss.

| Measure | A: 18 machines | B: one machine | C: first peak |
|---|---|---|---|
| **First harm to report** | 2 of 10, after 7.6 and 32.7 s | 2 of 9, after 8.6 and 14.8 s | 1 of 10, after 91 s |
| **The hardware's limit** | 3 s for all ten | 9 s | 3 s |
| *Seconds from first harm until half; 90%; the last of the bugs* | | | |
| Witness found | 4.0; 6.1; 6.8 | 15.5; 36; 36 | |
| Accepted by the controller | 5.0; 6.8; 7.3 | 49; never | |
| Candidate assembled and queued | 15.0; 18.3; 23.2 | 107; never | |
| Leased | 16.6; never | 110; never | |
| Harmful schedule found | 74; never | 230; never | |
| Reported | Never | Never | Never |
| *Half; 90%; the last of the collectors* | | | |
| Median batch, created to acknowledged | 125; 135; 135 ms | 159; 161; 161 ms | |
| Median window, end to decided | 9.2; 10.2; 10.2 s | 1.7 s, but a third were incomplete | 1 to 7 s of lag |
| Timely windows after a collector's loss | 5.2; 5.5; 5.5 s | | Never |
| *Median; slowest 1%* | | | |
| Checkout | 0.58; 9.2 s | 41; 90 s | |
| Batch, created to acknowledged | 127; 495 ms | 159; 716 ms | |
| *User code; kernel and interrupts; disk wait; stolen; idle, in % of the cores* | | | |
| Collectors | 50; 14; 0.4; 5; 31 | | 31% in the process, 13% outside it |
| Controllers | 31; 13; 1; 14; 41 | | 15% and 7% |
| Sandbox workers | 50; 15; 0; 7; 28 | | 63% busy |
| *Slot time: process starts; search; proof; minimization* | 22; 69; 8; 1% | 26; 46; 28; 0% | |
| **Why the last were last** | Four bugs waited for a slot until the end, over 250 s. Two ended as anomalies, and two were still running | The fleet starved, and its batches were late | The collectors' event loops judged defects |

What it showed:

- **Slots hold serial jobs that are too long.** A deep job took 96 to 193 s and 110 to 380 runs, on twins as on bugs. In the 100 s after the wave, the slots ended 11 jobs while a third of the cores were idle.
  In 96 stack samples, 65% were in the oracle's experiments, and 37% tested whether an expiring key changes an effect.
- **The queue cannot tell a bug from a twin.** Both have anomalies, as do cache keys and bookkeeping, so bugs wait behind them.
- **Assembly takes 6 to 10 s for a deep checkout,** and 0.1 s for a hot row, on collectors with idle cores.
- **Nearly all assembly is wasted.** 3,592 candidates were assembled in 90 s, and 177 were leased. Collectors sent 108 MB/s while they wrote 13 MB/s.
- An acknowledgement's 110 ms is the log's 100 ms commit interval, not the disk. It is under 1% of the job.
