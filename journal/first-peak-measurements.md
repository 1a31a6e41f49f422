# The first peak's measurements

These are the runs that [the journal of the peak](peak.md) discusses before its second part. [Performance](../docs/performance.md) has the current figures and the hardware.

## The peak

Commit `46214456` ran on 254 machines in three zones: 3 controllers, 36 collectors and an observer with four cores each, and 4 sandbox workers and 210 fleet hosts with eight.
Collectors had `-Xms6g -Xmx6g`. Every race but the two on hot rows was inside a [checkout of 15 to 40 services](../docs/fleet.md#cells-waves-and-zones).

```sh
FLEET_ORCHESTRATOR_OPTS="--grace-seconds 10" bin/scale start hosts.txt "$INDEX" DIR --services 400 --instances 2500 --cells 6 \
  --depth 15-40 --hot-rows --rows 1,2,3,4,7,8,12 --bug-copies 2 --twin-copies 2 --seed 4
bin/scale load hosts.txt "$INDEX" DIR --wave 0 --seconds 480 --ramp-seconds 140 --checkout-rate 30000 --checkouts-in-flight 40 &
bin/scale load hosts.txt "$INDEX" DIR --wave 1 --seconds 70 --races-from 20 --hot-rate 5000 --hot-lines 10 --trial-rate 0.25   # at 195 s
bin/scale load hosts.txt "$INDEX" DIR --wave 2 --seconds 50 --races-from 15 --trial-rate 0.25                                  # at 325 s, in two zones
```

| Second | Event | Result |
|---|---|---|
| 0 to 140 | The ramp | The replay queue fills with harmless conflicts |
| 150 to 215 | 30,000 checkouts/s are offered | 26,300 complete, the load generators shed the rest, and none fails. Analysis is 1 to 7 s behind, and up to 121 emitters are briefly silent |
| 217 | A collector is destroyed, and 10 bugs and 23 correct flows start to race | The others read 245 s of log again. After 25 s all emitters are silent, and after 50 s they sample |
| 324 to 419 | One zone is cut off, with 12 collectors, a controller and 70 fleet hosts. 8 further bugs race from 350 s | Its hosts are not ready after 15 s, but the requests of `emitters watch` time out. Analysis falls 409 s behind |
| 440 | The score | 1 of 18 bugs, on a hot row, 91 s after its first harm. The others have no finding. No false report on 46 correct flows |

| Millions of events | Emitted | Acknowledged | Analyzed | Buffered | Sampled out | Dropped | Complete, incomplete and open windows |
|---|---|---|---|---|---|---|---|
| At 217 s | 739.2 | 739.2 | 700.5 | 0 | 0 | 0 | 117,929; 0; 7,028 |
| At 405 s | 1,418.1 | 879.4 | 879.4 | 124.6 | 414.1 | 0.03 | 130,089; 2,048; 87,842 |

The run ended before the collectors had caught up, so it does not show whether every acknowledged batch survived.

| Role, from 150 to 215 s | Cores in its processes | Cores of its machines |
|---|---|---|
| 36 collectors | 45 | 63 |
| 3 controllers | 1.8 | 2.6 |
| 4 sandbox workers | | 20 |
| 210 fleet hosts | 789 in the services with their agents, 74 in Redis, 71 in gateways and load generators | 1,070, or 1.5 ms per hop |

**The bottleneck is each collector's event loop.** Late emitters make window defects, and the loop's work grows with them, which makes more emitters late.
In five collectors' profiles it had 81% of the samples: 34% judged waiting witnesses against the defects, and 23% encoded and decoded them for peers.
The replay that started this was long because deferred classes had retained the log since the ramp.

## Forty services

The same commit and flows ran with `--services 40 --instances 83 --cells 2` on four fleet hosts, with three two-core nodes as collectors and controllers, 24 sandbox cores, and no fault.

| Measure | Result |
|---|---|
| Load | 370 to 400 checkouts/s, 80,000 events/s, and a row at 5,000 accesses/s |
| Windows | All of 154,623 complete |
| Bugs, 100 s after 10 began to race | Both hot rows were reported, after 7 and 8 s. Of the 8 in deep checkouts, one was reported after 35 s, one was an anomaly, and the others waited for a slot |
| False reports | **1** on 23 correct flows by the labels, which were wrong. Both requests of `repeated-cancel/check-first` are accepted, so both of their checkouts are charged. The report says that, but the fleet's audit does not count it as harm |
| Sandboxes | 12 slots ended 8 jobs in the last 90 s of those, with 55% of their cores busy |

No live rate is known at which ten simultaneous bugs in deep checkouts are all reported in time.

## A step to 10 million events per second

Commit `86dfef3d` ran 16 collectors with `-Xms8g -Xmx8g -XX:+AlwaysPreTouch`. Each was pinned to two cores of a four-core machine, so that the tunnel could use the others. Eight generators each ran:

```sh
bin/scale overload hosts.txt "$INDEX" DIR --emitters 313 --emitter-rate 1000 --step-rate 1250000 --step-at "$UNIX_TIME" --seconds 100
```

| Measure, in the step's 100 s | Result |
|---|---|
| Offered and acknowledged events/s | 9.98 and 9.96 million, from 2.5 million |
| Refused, sampled out or dropped; incomplete windows | None |
| Collector cores | 14.7, or 24.7 with the tunnels. That is 680,000 events per CPU-second |
| Planted conflicts | 371 found during the step, at most 9 s apart, and none missed after it |
| Ledger | Right in all 162 samples, and at the end |

## Harmless classes

Three workers refuted the 550 classes of 40 services within 180 s. With 400 services there were 38,000 after 215 s, still rising, and four workers refuted 5.4 per second.
