# Draining the harmless backlog

## Problem

At 400 services in deep checkouts, over 150 harmless classes arrived per second and 32 sandbox cores refuted 5.4. That is 6 core-seconds for each class.

Two captures of `bin/fleet verify --services 400 --processes 12 --depth 15-40 --rows 0 --seed 3` ran without a worker, at 10 and 7 checkouts/s. The second began with full audit logs, as at the peak.
Their stored candidates were then planned, and replayed by one slot on four cores of a shared machine.

| Kind of job | First capture | Second | Cost in a warm slot |
|---|---|---|---|
| Appends to a log that is not full, which commute | 1,106 | 12 | No run. 80 ms of CPU, a third of it in the worker |
| A single key: cache fills, and appends to a full log | 106 | 161 | 7 to 9 runs, 0.5 to 1.0 s |
| The same, if the slot must start the service | | | 4 to 7 s |
| Subtrees | 2 | 2 | Not measured |

So a start was most of the cost. Half of the leases of a long tier took the newest class, wherever it was warm, and a warm job lost to any job with fewer replays.

## Sharing a proof between callers: rejected

A single-key replay shows that two handlers give the same responses and commands in any order. The design review proposed to remember that by the handlers' builds, endpoints, sites, statuses and kind of value.

**That key is unsound.** The replay shows it for the requests that it ran, and the caller chooses the request:

```java
if (redis.get(key) == null) {
  redis.set(key, load());
} else if (request.exclusive) {
  return CONFLICT;
}
return OK;
```

One caller never sets `exclusive`, and its race is harmless. Another always does, and charges after `OK`. When two of its requests both miss, its recording has the first caller's sites, statuses and values, and it charges twice.
Today that caller has its own class, whose serial orders show the difference. A shared proof would call it `refuted`, where a shed class is at least `incomplete`.

| Stricter key | Why not |
|---|---|
| Also the request's flags and words | `amount > 1000` does the same with a number, and a caller's amounts may all be large |
| Also each value that the proof's comparisons used | A derived operand, such as `2 * amount`, matches no field |
| The branches of one run of the new caller | It needs the process, which is the cost. `hit && exclusive` also needs both serial orders |
| All of both subtrees' data | Sound, and nearly what `SearchMemo` has. It shares nothing more |

| Distinct keys among the single-key candidates | Of 106 | Of 161 |
|---|---|---|
| The two entries' sites | 65 | 69 |
| And their sequences of sites and kinds of value, which is the review's key | 102 | 97 |
| And their responses | 103 | 107 |
| And their requests, apart from ids, amounts and free text | 106 | 110 |
| The same two traces and key, which `SearchMemo` shares already | 106 | 111 |

The captures have few callers for each handler, so the loose keys would share more at the peak. They were not counted there.

## What was built

| Change | Reason |
|---|---|
| A worker gets the likely harmless jobs of its running services in 30 leases of 31 | A start then serves all queued jobs of its service. The jobs of one pair of traces also meet one worker's memo |
| The worker picks the slot that runs the conflict's service | It counted all services of both checkouts, of which a single-key replay runs one or two |
| If no slot runs that service, the emptiest one starts it | The slots that the backlog left free otherwise stayed cold, and the next row never applied |
| Such a job may take a reserved slot while no new anomaly runs | It ends within a second, so a quarter of the slots idled for nothing |
| A slot that ends its job wakes the dispatcher | A job without a run takes less than the 100 ms between polls |
| An expiring sample is assembled if the last minute's verdicts would reach it in 5 minutes | The fixed limit of 2,048 jobs shed classes that a fast queue would have reached |

Assembling a candidate only once a slot is free was rejected again. A sampled class retains no log, so its stored candidate is what keeps it from being shed. The 3,592 candidates of the run that leased 177 were the queue filling up;
a full queue admits one for each verdict.

## What a run on 86 machines added

It ran `73bf7f3c` with 1,900 live checkouts/s, generated traffic, and 36 slots on 48 cores. It reported 10 of 42 bugs.

| Observation | Change |
|---|---|
| Four bugs were traced, and each had a job with a backup after 12 to 25 s, on workers whose cores were 88% busy. The loser ran on after the verdict | A backup also waits for 4 s for each process of the traces, up to 150 s. Under congestion it takes no slot that a backlog leaves free. The first verdict preempts the other replay |
| Planted races without an anomaly were accepted after 160 to 180 s. They shared their limit on assemblies with thousands of cache fills | Classes whose code has a representative have a limit of their own |
| Classes that this limit refused were accepted after up to 570 s, and retained every log for that long | With 256 deferred classes, such a class retains no log. New code still does, for 5 minutes |
| Likely harmless jobs kept a quarter of the slots during a wave of bugs | They keep one in 16 |
| All 28 observed proofs came from production's order. No search of over eight processes in any feasible order gave one, and each held a slot for minutes. The harmful occurrence of two bugs waited behind such a job for a near miss | That search frees its slot and its sites, and waits up to 60 s for the worker's other anomalies |
| The median cache fill took 24 to 46 s from acceptance to the queue, and so did four bugs. A tenth took the whole horizon, and 25 findings lacked a known consumer's delivery | None. The fleet's consumers probably lagged, and a report must wait for them |

Preempting a wide search was rejected, because it would start again from production's order. So was lowering its CPU priority: an unprivileged process cannot raise it again, and a starved step times out.

## The burst of shallow bugs

One run of the 136-bug burst on 32 idle cores made 647 replays in 315 s, with about 1,180 process starts for a catalog of six services. Waiting for them was a third of the slot time.

A worker opened an extra sandbox for each minimization, and closed the warm one when that ended. On four cores, 23 jobs used 11 sandboxes, each with a cold engine and cold services. The extra ones now stay while jobs wait.

A tenth of the slot time went to further signatures of flows that had been reproduced already. An anomaly is no longer new if its endpoints have reproduced one as strong on its key pattern.

## Results

Each row is one run on an idle 32-core virtual machine that also ran the fleet and the collectors, with 16 slots. The changes were not measured one by one.
The second build has all of them except the choice of the emptiest slot, and also that hour's changes to the collectors.

The backlog is `bin/fleet verify --services 400 --processes 200 --cells 1 --depth 15-40 --rows 0 --checkout-rate 120 --ramp-seconds 30 --seconds 100 --seed 3`, with each audit log filled to 1,000 lines first. The fleet completed a third of those checkouts.

| Build | Checkouts | Replays | Process starts | Slot-seconds per replay | Verdicts/s from 30 to 120 s | Shed | Queue under 100 jobs |
|---|---|---|---|---|---|---|---|
| `73bf7f3c` | 2,986 | 2,112 | 524 | 0.92 | 7.5 | 279 | Not at 192 s |
| With the changes | 3,480 | 2,571 | 194 | 0.50 | 15.2 | 0 | At 148 s |

The burst is `bin/fleet verify --services 400 --bug-copies 4 --twin-copies 5 --seconds 30`. Times run from a bug's first harm to the end of its proof, before the minimization.

| Build | Seed | Reproduced within 120 s | 180 s | 240 s | 300 s | The last | Reports | False | Replays | Process starts |
|---|---|---|---|---|---|---|---|---|---|---|
| `73bf7f3c` | 8101 | 65 | 98 | 112 | 121 | Ten not by 315 s | 88 | 0 | 647 | About 1,180 |
| With the changes | 8101 | 86 | 117 | 135 | 136 | 264 s | 92 | 0 | 1,678 | About 800 |
| With all changes, and the deep proofs' | 9201 | 74 | 112 | 127 | 135 | One not at the timeout | 90 | 0 | 1,172 | Not counted |

The changes were chosen on seed 8101, and 9201 was new. Its host delayed it by 9% of its CPU time. The missed bug, `closing/check-first`, had one inconclusive replay, and its other jobs were still queued.

## What stands in the way

| Obstacle | Measurement |
|---|---|
| A warm single-key replay takes 0.6 s of a slot | 7 to 9 runs with a flat profile: gates 21%, snapshots and resets of the store about 25%. 36 slots can end 60 per second, where 150 classes arrived |
| The leader admits 30 to 45 candidates per second on two cores | In the run on 86 machines, the median store took 0.3 to 1.3 s, and the limits on assemblies halve from 0.5 s |
| The burst's bugs themselves need 32 cores for about two minutes | Their first proofs took 2,100 slot-seconds, of which starts were 750 and minimization 460. Twins look the same until they are replayed |
