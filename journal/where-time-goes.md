# Where the time goes

The main job is to turn a bug's first harm into a report. [`bin/scale timeline`](../docs/fleet.md#where-the-time-goes) prints the figures.

## The first table, below full size

**This is not the full size.** Column A ran on 18 machines: 400 services in 404 JVMs at 150 checkouts/s, six two-core collectors and 32 sandbox cores. Its fleet hosts were saturated.
Column B ran on one machine: 40 services, on nine cores that other work also used, so it shows only what starvation does. Both are one run of `f608feec`'s product code, in which 10 bugs and their twins began to race at once.
Column C is what [the first peak](peak.md#the-peak) measured, at full size but after a collector's loss.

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
| *Computing; kernel and tunnel; disk wait; stolen; idle, in % of the cores* | | | |
| Collectors | 45; 19; 0.4; 5; 31 | | 31% in the process, 13% outside it |
| Controllers | 29; 15; 1; 14; 41 | | 15% and 7% |
| Sandbox workers | 50; 15; 0; 7; 28 | | 63% busy |
| *Slot time: process starts; search; proof; minimization* | 21; 69; 8; 1% | 26; 46; 28; 0% | |
| **Why the last were last** | Four bugs waited for a slot until the end, over 250 s. Two ended as anomalies, and two were still running | The fleet starved, and its batches were late | The collectors' event loops judged defects |

**The limit** counts what any proof by replay needs on that hardware. The racing checkouts end and are stored twice (0.1 s). Eight deep slices of about seven processes and two of one start, at the measured 1.3 s
each, on 32 cores (2.4 s). Each bug then needs five runs of two checkouts: two serial orders, the race, and two repetitions (0.6 s at an unloaded checkout's 64 ms). It leaves out the twins and the harmless classes, which a perfect order would run later.

What it showed:

- **Slots hold serial jobs that are too long.** A deep job took 96 to 193 s and 110 to 380 runs, on twins as on bugs. In the 100 s after the wave, the slots ended 11 jobs while a third of the cores were idle.
  In 96 stack samples, 65% were in the oracle's experiments, and 37% tested whether an expiring key changes an effect.
- **The queue cannot tell a bug from a twin.** Both have anomalies, as do cache keys and bookkeeping, so bugs wait behind them.
- **Assembly takes 6 to 10 s for a deep checkout,** and 0.1 s for a hot row, on collectors with idle cores.
- **Nearly all assembly is wasted.** 3,592 candidates were assembled in 90 s, and 177 were leased. Collectors sent 108 MB/s while they wrote 13 MB/s.
- An acknowledgement's 110 ms is the log's 100 ms commit interval, not the disk. It is under 1% of the job.
