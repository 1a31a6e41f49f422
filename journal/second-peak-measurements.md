# Measurements of the second peak

[The peak](peak.md#the-second-peak) has the questions and the causes. Later runs have replaced these figures in the manual.

## Hardware

The machines are virtual machines with 4 GiB per core and JDK 17. The round trip is 2 ms or more, and Raceproof's traffic uses TLS. Packets pass through a user-space tunnel on each machine's own cores.
Processors are shared: at full size the hypervisor took 12% of the fleet's cores, and at times 44% of one collector's. Speed differs by up to a factor of two between machines. Each table is one run.

Both runs had 400 services in three zones, and every race but the two on hot rows was inside a [checkout of 15 to 40 services](../docs/fleet.md#cells-waves-and-zones).
Collectors had four cores and `-Xms6g -Xmx6g`. Sandbox workers and fleet hosts had eight cores, and workers had `--sandbox-slots 6`. The fleet's scorer ran afterwards, on the collected audits and findings, so gateway calls from replays were not counted.

```sh
FLEET_ORCHESTRATOR_OPTS="--grace-seconds 10" bin/scale start hosts.txt "$INDEX" DIR --services 400 --instances 2500 --cells 6 \
  --depth 15-40 --hot-rows --rows 1,2,3,4,7,8,12 --bug-copies 3 --twin-copies 3 --seed 4
bin/scale load hosts.txt "$INDEX" DIR --wave 0 --seconds 700 --ramp-seconds 130 --checkout-rate 30000 --checkouts-in-flight 56 &
bin/scale load hosts.txt "$INDEX" DIR --wave 1 --seconds 55 --races-from 20 --hot-rate 5000 --hot-lines 10 --trial-rate 0.25 --drain-seconds 40
bin/scale load hosts.txt "$INDEX" DIR --wave 2 --seconds 35 --races-from 8 --trial-rate 0.25 --drain-seconds 40   # and wave 3
```

## The peak

Commit `0a226c43` ran on 256 machines: 3 controllers, 33 collectors, an observer, 210 fleet hosts with 2,500 processes, and 4 sandbox workers. Five more workers joined at 250 s.

| Second | Event | Result |
|---|---|---|
| 0 to 115 | The ramp | From 82 s, all collectors withhold credits for a moment about every 20 s |
| 115 to 152 | Up to 30,000 checkouts/s are offered | 21,200 complete, which is 4.3 million events/s. The load generators shed the rest, and none fails. Analysis is 1 to 4 s behind |
| 152 | A profiler is attached to three collectors, which slows them. 10 bugs and their twins start to race | 24,200 checkouts/s complete. After 20 s all emitters are late, and after 45 s they sample |
| 247 | The load is halved | No recovery in 45 s, with half of the collectors' cores idle. A second profile, at 292 s, stops ingestion for 40 s |
| 369 | The load stops, and resumes at 5,000/s after 28 s | Windows are complete again, and the emitters' buffers drain slowly |
| 468 | The fleet and then a collector are destroyed | The others read 500 s of log again in 40 s |

Five of the nine bugs that did harm were reported. One was an anomaly, one was inconclusive and two were incomplete. Two correct flows had an anomaly. The later waves and the zone's loss were not run.

| Millions of events | Emitted | Acknowledged | Analyzed | Buffered | Sampled out | Dropped | Complete and incomplete windows |
|---|---|---|---|---|---|---|---|
| At 150 s | 359.3 | 359.3 | 340.5 | 0 | 0 | 0 | 95,651; 1,738 |
| At 540 s | 1,117.8 | 916.3 | 916.3 | 33.5, lost with the fleet | 167.9 | 0 | 193,036; 108,086 |

| Role, from 115 to 152 s | Cores in its processes | Cores of its machines |
|---|---|---|
| 33 collectors | 48 | 65 |
| 3 controllers | 1.0 | 1.6 |
| 4 sandbox workers | | 17 |
| 210 fleet hosts | 812 in the services with their agents, 67 in Redis, 66 in gateways and load generators | 1,040 |

**One slow collector held up all of them.** In that build, a collector analyzed all newly sealed seconds in one task, and confirmed no shuffled access meanwhile. The others then withheld credits, emitters sealed late, and the next task was longer.
The next build analyzed in slices. It ran only at the size below, where no collector was slowed.

## A quarter of the peak

The change of commit `90cc103e` ran on 81 machines: 3 two-core controllers, 9 collectors, an observer, 60 fleet hosts with 1,200 processes, and 4 sandbox workers. Four more workers joined at 190 s.
The options were `--instances 1200 --cells 3` and `--ramp-seconds 100 --checkout-rate 6000 --checkouts-in-flight 24`. The fleet completed 5,700 to 5,900 checkouts/s, which is 1.1 million events/s.

| Second | Event | Collectors | Bugs that did harm |
|---|---|---|---|
| 117 | The first wave races, with a row at 5,000 accesses/s | A window is decided 1.8 s after its end. An acknowledgement takes 109 ms, and 243 ms at p99 | 8 of 10 reported, after 9, 10, 25, 31, 34, 36, 38 and 80 s. 2 anomalies |
| 196 | A collector is destroyed, and the second wave races | Timely again after 5 s, with no incomplete window. The replay of 180 s of log takes 24 s | 5 of 7, after 34, 39, 44, 46 and 61 s. 2 anomalies |
| 276 to 351 | A zone with 3 collectors, a controller and 400 processes is cut off. The third wave races | Its emitters are retired within 16 s. After 75 s, the five others' replay of 250 s of log is still 87 s behind, with half of their cores idle | None is reported during the outage |
| 351 to 520 | The zone returns, and the load ends at 380 s | The replay starts again, and ends at 464 s. 16,832 windows are incomplete | 1 of 8, after 186 s. 4 are incomplete, 2 pending and 1 inconclusive |

All 360,558,488 emitted events were acknowledged and analyzed. Eight of the 69 correct flows had an anomaly.

## Sandbox workers

A worker with six slots on eight cores used up to 15 GiB, and 73% of its cores. A new race in a deep checkout held its slot for 40 to 210 s, including minimization. A correct flow that shows an anomaly costs about as much.

| New races at once | Workers | Result |
|---|---|---|
| 10 bugs and 23 correct flows | 4 | Every bug had a slot within 9 s |
| As many again, 80 s later | 8 | Six of seven bugs had a slot within 19 s, and one after 126 s |

So allow a slot for each race that may appear at once. More workers do not shorten a proof, because it uses one core.

The harmless conflicts of 400 services keep the queue at 2,000 to 4,400 jobs, and the rest are [sampled](../docs/pruning.md#sampling-behind-a-backlog). At full size, 29,000 classes expired without a replay in eight minutes.
Attach the agent to a large fleet a few dozen services at a time.
