# A leader on one core

## The problem

At [the fourth peak](peak.md#the-fourth-peak) the leader stored 10 candidates per second while 480 classes appeared, and real bugs waited up to 365 s for their acceptance.
The statuses of that run show an empty queue: `waiting` was about the number of reservations. So admission was the limit, and not leasing.

## Reproducing it

| Harness | Result |
|---|---|
| 18 real collectors and 1,200 emitters on three cores, the leader on a fourth | 5 to 8 candidates per second, with the leader's core 60% idle. The collectors' cores were saturated, so it could not go further |
| `bin/bench leader`: stand-ins for 36 collectors, 2,520 emitters and 12 workers, over TLS | 15 to 30 verdicts per second on a busy machine, and a planted anomaly waited over 120 s |

The stand-ins offer 480 classes per second, a tenth of them anomalous as at the peak, and submit candidates of 100 KB. They report no reading sites, and no verdict keeps its candidate.

The first row showed that the guess was wrong. The leader's CPU was not the first limit: its congestion control was.

## Causes and changes

The changes were not measured one by one. Shares are of the leader's samples.

| Cause | Change |
|---|---|
| One candidate over 0.5 s halved every quota, each second. Accepted candidates arrive 5 s later, so one burst reached the minimum. It then took 28 s or more to double | A decrease needs a second without any prompt candidate, and follows the last by 5 s. The recovery is four times as fast |
| Cache fills show the anomaly of a lost update, and 45 per second shared the quota of real stale checks | They have a quota and a schedule of retries of their own |
| A stale check that was deferred for any other reason got its retry behind 20,000 harmless ones | All its retries use the anomalies' schedule |
| A likely bug's upload waited, or was refused, behind harmless ones | It has a small queue of its own. A query parameter selects it, because parsing is the cost |
| Each first offer was sent at once: 240 requests per second | Only a stale check's is. 67 requests per second |
| Each second read all deferred classes, and each save copied their signatures: 14% at 25,000 classes | They are sorted by their expiry, and counted by signature |
| Most commands had a Raft entry of their own | After a commit with competitors, the next starts 20 ms later |
| A slot idled until its refutation was stored | It takes its next job first |
| Each running first anomaly kept four slots free, also during minutes of minimization. In the second wave, half of the sandboxes' cores idled | A previewed or yielded one keeps none |
| Counts, timeouts and all reviews shared one thread. A new leader saved no counts for 22 s | Reviews have their own. The stall was not reproduced, so this cause is inferred from the code |

## Results

`bin/bench leader --seconds 120` with the leader on one core of a 32-core virtual machine, whose host delayed it by 3 to 5%. Old and new ran side by side on other cores, three times, on seeds that were not used for tuning.
Both had the new stand-ins, which batch their offers and free their slots early. That favours the old build.

| Measure | `a593721b` | `467dfa0d` |
|---|---|---|
| Verdicts per second in the second minute | 34; 46; 52 | 76; 80; 78 |
| Longest wait of a planted anomaly for its lease, in the first 10 s | 6.0; 7.4; 5.5 s | 5.1; 1.7; 1.3 s |
| The same, later | 62; 75; 66 s | 1.8; 0.7; 1.3 s |
| The same, after the leader was stopped for 5 s | 111; 101; 119 s | 2.2; 3.3; 6.0 s |
| Slowest `status` in the first 10 s | 1.8; 1.0; 1.1 s | 2.3; 1.0; 1.3 s |
| The same, later | 0.6; 0.7; 0.6 s | 1.3; 0.8; 1.1 s |

One earlier run on an undisturbed host gave 90 against 54 verdicts per second. `status` is slower, because the leader now uses all of its core.

## What stands in the way

The goal was 100 verdicts per second. The profile at 90 is flat:

| Work | Share |
|---|---|
| Jetty, Javalin and TLS for 480 requests per second | 20% |
| JSON and Base64 of requests and replies | 13% |
| Storing a blob, and sending its two copies | 15% |
| The compilers, in the third minute | 13% |
| Everything under the state's lock | 11% |
| Garbage collection | 5% |

- A worker leases one job at a time, and a lease takes about 100 ms on a saturated leader. Preferring leases to uploads by a lower target delay was rejected, because it would also shrink the anomalies' quotas.
- JFR's sampler missed the intrinsics and the kernel, and gave 500 samples in 50 s. These shares are from async-profiler.
- In the healthy period of the peak, half of the complete candidates waited over 14 s for their traces, and a tenth the whole horizon. That fits consumers that lagged, and a report must wait for them.
- Three bugs of the second wave were accepted within 8 s and queued after 230 s. A map change had reopened their windows until the backfill reached them.

## A starved leader

The first attempt compared CPUs only when the leader's round trips were outliers. With a third of a core they never were, because it refused most offers, and it stayed at 5 to 10 verdicts per second.
Now a congested leader that uses under half a core spins for a second, and has its nearest follower do the same. It hands over after two comparisons with a factor of two.
With two other programs on its core it measured 33% against 100%, and handed over after 16 s. Controllers that are all short of CPU gain nothing, and keep their leader.
