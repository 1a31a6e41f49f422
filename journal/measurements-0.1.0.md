# Measurements before release 0.1.0

The runs behind that release's manual, each with its commit. Later results are in `docs/`.

## Many machines

### 1,000 machines

```sh
bin/scale start hosts.txt "$INDEX" DIR --services 400 --instances 2500 --redis-shards 400 --gateways 244 --hot-rows --seed 4
bin/scale load  hosts.txt "$INDEX" DIR --no-upload --seconds 110 --races-from 40 --drain-seconds 12 \
  --checkout-rate 3000 --hot-rate 5000 --hot-lines 50 --trial-rate 0.25
```

| Measure | Result, at commit `bd6589c` |
|---|---|
| Machines | 3 controllers and 16 collectors with two cores; 4 sandbox workers with eight; 976 fleet machines, all but three with one; 1 generator |
| Fault | One collector destroyed about 25 s after the races started |
| Events/s | 480,000, which corresponds to about 2,900 checkouts/s |
| Bugs reported | 29 of 31. The other two were `incomplete`, because their emitters' batches were late |
| False reports | **1**: a predicted lost update in the correct flow `cashback/recheck`. Commit `3c96f43` fixes it on one machine; this run was not repeated |
| Time to report\* | Median 29 s; 24 within 60 s; slowest 102 s |
| Ledger at the last status | 53,848,982 emitted: 53,745,302 acknowledged, 103,680 dropped by emitters, none sampled out |
| Acknowledged events | 53,741,230 analyzed, and 4,072 still pending |
| Analysis lag | About 0.5 s. After the collector's loss, the replay of the log took about 40 s |
| Silent emitters | Up to 112 at once under load, probably on saturated machines. `status` therefore counted no complete window, but other key patterns were unaffected |

\* Upper bounds: counted from 40 s after the `load` command, not from each bug's first harm. The traffic began about 10 s after the command.

Only the findings and statuses were collected. The audits, acknowledgement latency and cores by role are missing, so findings were
matched to flows by their keys alone. An earlier run of this size on an older build reported no bug. It had an acknowledgement p99 of
311 ms, and its collectors used 6.7 cores at 360,000 events/s.

### Smaller runs

| Machines | Services, processes | Conditions | Checkouts/s | Found of 31 | False | Median and slowest report |
|---|---|---|---|---|---|---|
| 19 | 20, 30 | No fault; 16 sandbox cores; the same commit | 12 | 31 | 0 | 20 s, 57 s |
| 66 | 100, 130 | A collector destroyed; three machines cut off from the collectors for 90 s | 120 | 30 | 0 | 12 s, 77 s |
| 53 | 400, 480 | A collector destroyed; two machines cut off for 40 s; saturated fleet machines | 40 | 24 | 0 | 16 s, 102 s |
| 40 | 40, 75 | Three machines cut off for 115 s; one saturated machine; 16 sandbox cores | 90 | 23 | 0 | 18 s, 96 s |

The last three rows used earlier commits. In them, two collectors' clocks were shifted by 30 ms in opposite directions, and generated
emitters brought the total to 2,500. [The journal](scale.md) explains their misses and has the older runs.

In the 66-machine run, at 33,000 events/s:

| Role | Cores in its processes | Cores of its machines |
|---|---|---|
| 7 collectors | 3.1 | 5.3 |
| 3 controllers | 0.5 | 0.7 |
| 4 sandbox workers | | 21.2 |
| 50 fleet machines | 9.3 in the services with their agents | 21.0 |

The fleet's machines spend about 6 ms of CPU per hop, over half of it outside the services' processes. At that cost, 30,000 checkouts/s
need about 5,000 cores.

**The first run at 10 million events/s collapsed.** It stepped from 2.5 million/s to the full rate, without a pre-touched heap, on an
earlier commit. The collectors acknowledged about 10 million/s for 85 s, with incomplete windows, and then fell to 0.7 million/s.
[Three probable causes](../journal/scale.md#ten-million-events-per-second) were fixed, but such a step was not run again.

The soak test ran shortly before commit `93237bd` and found 3,589 of 3,600 conflicts. An hour on an older build found all.

## Time to report

`bin/bench burst` starts a cluster with cold workers, sends 10 s of the [fleet's](../docs/fleet.md) traffic in which all bugs appear at once, and checks every
report against the fleet's audit. Times run from a bug's first harm. `--product DIR` measures another checkout. Each row is one run with JDK 17 on a
32-core AMD EPYC virtual machine, which also ran the fleet and the collectors. Rows that name no commit are from 261cf43.

**29 bugs**, with `--seed 62 --bug-copies 1 --twin-copies 1`. Each worker has 8 cores (`--worker-cpus 0-7 --worker-cpus 8-15` and so on).

| Workers | Found | Median | 90th percentile | Slowest | Sandbox CPU-seconds |
|---|---|---|---|---|---|
| 1 | 29 | 28.5 s | 40.6 s | 64.0 s | 352 |
| 2 | 29 | 18.8 s | 26.1 s | 38.9 s | 448 |
| 4 | 29 | 15.0 s | 20.1 s | **26.0 s** | 629 |
| One with 32 cores on a contended host, commit 5512a46 | 29 | 24.5 s | 34.8 s | 52.8 s | 840 |
| The same, commit dee98dc, stopped 50 s after the traffic | 27 | 35.4 s | 46.4 s | over 54 s | 925 |

**116 bugs** among 396 correct flows, which is the default. They make about 650 benign signatures and well over 1,000 replay jobs. Every run was stopped before its
last reports, so the target of 300 s for all 116 is not shown.

| Seed | Stopped after the traffic | Found | False | Median | 90th percentile | Jobs | Sandbox CPU-seconds |
|---|---|---|---|---|---|---|---|
| 64 | 140 s | 114 | 0 | 44 s | 74 s | 975 | 2,840 |
| 65 | 140 s | 110 | **1** | 48 s | 70 s | 1,035 | 2,715 |
| 66 | 140 s | 113 | 0 | 61 s | 85 s | 956 | 2,721 |
| 65, commit f5205b6 | 200 s | 113 | 0 | 54 s | 117 s | 1,257 | 3,749 |
| 64, commit dee98dc | 200 s | 114 | 0 | 52 s | 95 s | 974 | 4,212 |

The false report's cause is unknown, and it did not recur. On 8 busy cores, seed 65 gave all 116 reports and no false one, the last after 585 s. The last bugs are mostly
those that show no anomaly on one key, such as write skew, because they wait among the benign signatures.

**Against the tag `baseline`**, with `--seed 61 --bug-copies 1 --twin-copies 0 --processes 2 --seconds 5`. Each build ran once, at different times, on 8 shared
cores of a busy machine, so only the CPU times are roughly comparable. The baseline's also covers the jobs after its last report.

| Build | Found | Median | Slowest | Jobs | Sandbox CPU-seconds |
|---|---|---|---|---|---|
| `baseline` | 27 | 46 s | 84 s | 59 | 367 |
| 261cf43 | 29 | 34 s | 52 s | 67 | 253 |

## Fault tests

Each run below ran once on commit `d1ce3ab`. About seven ran at a time on 24 cores of an AMD EPYC virtual machine, so the nodes were short of CPU.

| Options | Seed | Faults | Slowest report | Result |
|---|---|---|---|---|
| `--seconds 620` | 504 | 31 | 100 s | No violation |
| `--seconds 620 --overlap 2` | 503 | 38 | 68 s | No violation |
| `--seconds 620 --overlap 3` | 501 | 36 | 133 s | **17 violations**: timely probes 14 to 16 s after an emitter's death stayed `incomplete` |
| `--seconds 620 --overlap 3 --collectors 5` | 502 | 36 | 184 s | No violation |
| `--seconds 480 --overlap 3` | 418 | 30 | 91 s | No violation |
| `--seconds 240 --overlap 3` | 512 | 30 | 42 s | **1 violation**: a timely race 2.6 s after an emitter's death stayed `incomplete` |
| `--seconds 240 --overlap 3` | 513, 514 | 51 | 53 s | No violation |
| `--scenario destroy` | 508 | 1 | 10.5 s | No violation |
| `--scenario withhold` | 507 | 10 | 5.4 s | No violation |
| `--scenario overload --seconds 90` | 505 | 1 | 5.9 s | No violation. 92% of the disks' bandwidth, memory up 8% |
| `--scenario churn` | 509 | 13 | 12 s | No violation. 100%, 100% and 97.2% complete windows |
| `--scenario clocks` | 506 | 11 | 43 s | No violation |
| `--scenario upgrade`, from `dee98dc` | 510 | 1 | 194 s | No violation |
| `--scenario offline_upgrade`, from `dee98dc` | 511 | 1 | 41 s | No violation |

The random runs have 252 faults, at least eight of each kind. All runs together have 48.5 million events, 49,973 conflicts and 1,124 reports.
None had a false report, a failed request, a leaked secret, an acknowledged lost update without a finding, or a verdict on any of 5,777
incomplete conflicts. All 21,738 counts of a batch's copies found two or more, and 70 of 70 bundles reran.

The later commit `eaf0bf4` ran only `--seconds 150 --seed 515`: 13 faults, with no violation.

## Simulation

At `d1ce3ab`, seeds 0 to 4,999 with consecutive faults and 5,000 to 9,999 with overlapping ones had no violation.

## Accuracy

Five [blind sets](blind-flows.md) first scored 19 of 20, 14 of 21, 17 of 23, 20 of 22 and 25 of 26 bugs, with 0, 1, 1, 0 and 0 false reports on 22 to 32
correct flows. A second run of the last had one. Fleet seeds 91 to 95 each gave 29 of 29, with no false report on 467 correct flows, 15% to 20%
inconclusive findings, and a slowest report of 45 to 59 s on 32 cores.
