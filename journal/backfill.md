# What a map change replays

## Problem

In [the fourth peak](peak.md#the-fourth-peak), the rebuild after a zone's loss took 300 s, with the backfill threads 20 to 55% busy. The statuses and the threads' counters of that run showed three causes.

| Cause | Evidence |
|---|---|
| The replay covered all that the log retained | It began 345 s before the loss, because deferred classes pinned that time. The shards need 105 s |
| Ordinary latency throttled it | New batches waited 0.5 s without a fault and 0.9 to 1.5 s beside the replay. From 0.7 s on, it kept two rounds in flight, and advanced about 1.5 s per second |
| Receipts came with their accesses, oldest first | Three real bugs were accepted 6 to 8 s after their harm, just before the zone returned. Their windows were open again until the replay reached them, 220 s later |

## Options

| Option | Verdict |
|---|---|
| Let deferred classes pin less of the log | Rejected. It drops their witnesses without any fault |
| Drop the old witnesses at a map change | Rejected. The surviving collectors' witnesses need only the receipts |
| Rebuild from the newest time backwards | Rejected. A shard pairs accesses in time order |
| Rebuild the recent part first, and the old part in a further shard | Not built. It recovers everything, but keeps minutes of CPU and the pin of the log, for classes that were deferred as the least valuable |
| Let the receiver ignore old accesses | Rejected. The senders would still encode and send them |
| Resend old batches as receipts only, beyond a budget, and count them | Chosen. With a budget in bytes, a small cluster leaves nothing out |
| Keep the receipts across epochs | Rejected. A receipt also proves that a copy of its batch has survived |
| Send the receipts of delivered batches first, newest first | Chosen. It reads those batches' access sections twice |

The bound counts from the time that all shards of some epoch have analyzed, which collectors now exchange. So a stalled analysis, a controller outage or a missing batch moves it back. So does [a waiting anomaly](bugs/backfill-omitted-waiting-anomalies.md), since the first version lost two.
Each collector writes that time beside its log. A restarted one cannot take it from its peers, because its log may hold batches that they never saw.
The throttle now begins at 1.2 s, where a wait already counted as a backlog.

## Measurements

One run of `bin/bench failover --faults lost_zone --warm-up-seconds 125 --fault-seconds 45` on an idle 32-core virtual machine had the bound and the throttle, which were not measured apart, and not yet the early receipts.
The rebuilds took 21 s after the loss and 40 s after the return, when each of three collectors left out 49 s of log. Nothing was sampled out, and the ledger balanced.
A comparison with the earlier build on 15 collectors gave no answer: they saturated the machine, and both builds fell behind during the warm-up.

## What stands in the way

A rebuild analyzes at least 105 s of its partitions on one thread. At the peak's load that thread covers under four seconds per second, so a returning collector needs about 30 s.
