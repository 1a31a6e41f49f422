# On saturated cores, a service's first burst was sealed late

- **How it showed:** In three of five runs of `corpus/verify --set 5` at load averages of 90 to 300, 5 to 16 real bugs ended `incomplete`. One or two batches of a service had missed the window deadline of 15 s.
- **Reproduced:** with the set's four services on two cores beside 18 or 30 busy loops. Thread dumps and `/proc/PID/task/TID/schedstat` showed what the thread `raceproof-emitter-session` did.
- **Cause:** A fresh JVM's first events cost that thread up to 1.5 s of CPU, for class loading, interpreted code and one redaction plan for each SQL template. It is one thread, so it waited up to 36 s in the run queue for that second.
  Two things multiplied the delay. It yielded every 0.4 ms while less than 512 KiB was queued, and each yield waited for all other threads. And a tick built the queued events before a due seal, which then also built all that had arrived meanwhile.
- **Wrong guesses:** The yield was in most of the busy dumps, but a dump waits for a safepoint, and removing it gained less than that suggested. `awaitConstraints` was in 3 of 61 busy dumps, so [that fix](constraint-wait-stall.md) holds.
- **Fix:** A pass stops yielding after 100 ms, and a due seal makes only one pass. Shorter passes yield as before.

The first 50 s of the set's traffic, in alternating runs on a shared machine. A lag is the longest age of a service's seal, and the cluster has 512 windows per second.

| Busy loops | Build | Lags of the four services (s), for each run | Incomplete windows |
|---|---|---|---|
| 30 | Before | 23, 19, 17, 13; 24, 21, 16, 11; 28, 17, 17, 12 | 10,413; 9,226; 10,247 |
| 30 | Bounded yields | 22, 15, 14, 2; 22, 18, 18, 3; 34, 17, 5, 4 | 4,615; 7,509; 8,704 |
| 30 | And one pass | 20, 14, 10, 3; 16, 16, 12, 3; 22, 11, 11, 3 | 4,612; 1,048; 6,670 |

- **Tests:** `TimeSlicerTest`, where a second of work took 68 s before, and `EmitterSessionTest.sealDoesNotWaitForTheEventsThatArriveDuringASlowBuild`.
- **What remains:** With about 15 runnable threads for each core, the cold second alone misses the deadline. The windows are then `incomplete`, and the race is found when it recurs.
  Letting the service's threads build their events after a delay was rejected: they do not wait for a schema's names, and would classify a trace's write before its queued read. About a quarter of the busy dumps were in `NamingPlan`, which could move to the parser's thread.
  The same runs counted 4 to 28 statements as `unparsed SQL`, because the parser's thread missed its 200 ms. That is unchanged, and so are the drops of a saturated host with a hot row: its queue is over 512 KiB, so it never yielded.
