# Sampling callers, and slots for new anomalies

## Problem

At [the peak](peak.md), harmless conflicts made 38,000 classes in 215 s, while the workers refuted 5.4 per second. Each class was assembled, and those that waited retained the collectors' logs.
In a later run with 16 slots, 4 of 10 bugs were queued with an anomaly and got no slot in 250 s.

## What the classes are

A fleet of 400 services in 20 processes ran about 1,000 deep checkouts and trials on a saturated machine. Its logged batches were fed to three shards again, and the stored candidates were decoded.

| Conflict | Classes of 3,259 | Multiplied by |
|---|---|---|
| A write and a read of a session or a cache | About 1,800 | The callers. A session's path also differs with the services that a checkout crosses |
| Appends and trims of a log | About 1,100, and 128 for a limit | The callers, until ten sites make the key fleet-wide |
| Two cache fills, or two writes of a session | About 300 | Pairs of callers |
| The planted flows | Under 60 | |

A few classes showed two anomalies or reasons, so the rows overlap. `ConflictHints` marked all of the roughly 1,400 stored candidates of the checkout's own keys as likely harmless, so their order was right. Their number was the problem.

That rate hides what the peak has, so a model generated the peak's cache and session accesses for 36 real shards and a real leader with 5.4 verdicts/s. It assumes 3 ms per hop and the 300 most frequent products, and omits the logs.
It was a throwaway program with one seed. It gave 22,000 classes in 215 s, of which 97% were on caches, and showed three causes:

1. `SharedCode` kept the first six pairs of callers **on each shard**. A shard sees one or two conflicts per pair of code locations in that time, so nearly none was merged.
2. Nearly every class occurs once. The overflow takes any untested class that has not recurred for 30 s, so the queue's limit delayed assemblies and saved none.
3. Likely harmless jobs counted against the limit. A new race without an anomaly was deferred for 30 s, until it entered the overflow itself.

The guess that callers multiply the classes was right. The guess that counters and rate limiters contribute was wrong: two increments are no conflict, and an `EXPIRE` made no class.

## Options

| Option | Verdict |
|---|---|
| Skip fills and appends by proof | Rejected [before](replay-queue.md#skipping-by-proof): a recording does not show that a caller ignores a result |
| One class per code, with callers resampled by its backoff | Rejected. The finding would be `refuted` while a caller that charges after the fill was never offered, and nothing would count it |
| Group by pair of code locations | Not enough. Each of 400 entry services writes the session that 80 others read, which is 32,000 pairs. Neutral conflicts are grouped by each side instead |
| Rank by neutrality in the shard | Only for assembly. On its key, a double charge past an idempotency flag equals two cache fills, so each caller of such an anomaly counts as new code |
| Keep every class, and let the leader choose representatives | Chosen. Only the leader sees all shards. Below 1,024 jobs nothing waits, so a small system loses no class |

The groups travel in offers and not in candidates, so no stored format changed. A node of an earlier release ignores them or sends none, and its classes are then never sampled.

## Each change in the model

The rows are cumulative. Every 10 s, two new races were offered, one with an anomaly and one without.

| After 215 s | Classes | Assembled | Queued | Retaining a log | Shed | Longest wait of a race for its lease |
|---|---|---|---|---|---|---|
| Before | 21,970 | 19,760 | 18,432 | 2,324 | 11 | 30 s for 18 of 38 |
| Likely harmless jobs take no capacity from untested classes | 21,970 | 21,675 | 18,430 | 431 | 452 | Under 1 s |
| Represented classes wait | 21,970 | 3,672 | 2,501 | 0 | 5,570 | Under 1 s |
| Code with over eight callers is shared at once | 9,061 | 5,086 | 3,821 | 0 | 674 | Under 1 s |
| A long queue takes no second witness of a sampled class | 9,059 | 3,319 | 2,158 | 0 | 674 | Under 1 s |

The fourth row was worse than expected: merged classes recur, so each queued one got a spare witness. It also left one of 20 callers without a class in `SharedCodeTest`, because ties always went to the later side. A caller that was passed over now wins the next tie.

The classes fell from 55 to 23 per service, and still rise. Sampling is no proof: 5,300 classes were still deferred, and a shed one is only counted.

## Slots

In the run with 16 slots, a replay of a deep flow took 100 s to over 250 s. When the first wave began, five slots went to jobs without an anomaly, and two to backups of running jobs. The anomalies that were queued 15 s later found none.
The existing preemption needs 90 s in which no slot became free, and short refutations kept restarting that time.

| Option | Verdict |
|---|---|
| Reserve half of the slots for anomalies | Rejected. They would be idle while a backlog drains |
| Preempt any longer job | Rejected. A twin's anomaly looks like a bug's, so the loss would be as likely to hit a proof |
| Preempt backups, likely harmless jobs and jobs without an anomaly | Chosen. The last kind rarely gives a report, because production did not witness its race |

## Assembly

In that run a deep bug took 10.5 s from acceptance to the queue during the first wave, and 4.6 to 4.9 s later. The difference was a backlog: each trial's checkouts also race on their caches, and those fills shared the expedited lookups.
They now have their own, and come second.

The floor remains. No deep candidate was queued less than 6 s after its conflict, against 2 s for a hot row. The likely cause is the audit log's `RPUSH`, which may be a message, so its delivery is awaited for 5 s.
Not waiting was rejected: a consumer's compensation would be missing from the replay, which could make a false report. Each round of that wait fetches the traces again, about nine times in all, and now three or four times for a sampled class.

## Live runs

One build ran with and without all of the changes above, once each, on the fleet's 400 services with `--depth 15-40` and eight racing key patterns. The hosts shed part of the load, so the runs differ in their traffic. Times are from a pattern's first anomaly.

| Machine | Changes | Events | Assembled | Deferred | CPU of the collectors and controllers per event | Seconds to a lease |
|---|---|---|---|---|---|---|
| 32 idle cores, 8 slots | Off | 1.9 million | 1,270 | 0 | 248 µs | 6 to 8 for six, 26, and one never |
| | On | 2.4 million | 1,161 | 0 | 181 µs | 6 to 11 for all eight |
| 9 busy cores, 2 slots | Off | 298,000 | 1,914 | 0 | 1,508 µs | 7 for one, and seven never |
| | On | 317,000 | 1,474 | 687 | 1,233 µs | 7 and 10, and six never |

The CPU includes start-up and compilation, and the first pair's totals were 466 and 436 s, so it shows no steady cost per event. That pair's queue stayed too short for sampling. With two slots, two anomalies held both.

Recall did not fall on corpus sets 1 and 6: 30 and 44 bugs reproduced, 20 and 10 confirmed, and no false report. `bin/bench hot-key --keys hot --seed 21` missed none of its 21 harms.

With stand-in slots that allow 109 verdicts/s, on a machine at load 110, 20,000 new signatures got 94 per second, and 60,000 findings with 13,000 jobs got 106. One planted race among those signatures, which all show an anomaly too, waited 212 s.
`bin/bench queue` printed its results, but had not exited at its limit of 220 s. The cause is not known.

**The burst of 136 shallow bugs got worse, and the cause is not known.** Commit `c5c4e4e7` had reproduced 122 to 124 with three seeds and a timeout of 130 s, 85 or 86 as reports and 23 to 33 within 60 s, and left about 3,900 replays.
One run of `ba7991ae` with a new seed and 150 s reproduced 114, 76 as reports, and left 2,643. Its host delayed it by 9% of its CPU time, and replay had changed too.
The new preemption is a suspect: in a burst it discards warm processes, and delays the bugs that show no anomaly. The next experiment is that command with and without `AnomalyPreemption`.
