# Measurements of the fourth peak and the runs around it

[The peak](peak.md) has their questions. The hardware is that of [Performance](../docs/performance.md#hardware), but the hypervisor took 35 to 45% of the first leader's cores.
The fourth peak had seed 22. Of 46 correct flows, none was reported, 17 had no finding and 9 were pending.

## The fourth peak

Commit `28cc716e` ran on 256 machines: 3 controllers, 36 collectors, 12 sandbox workers, an observer that also generated 960,000 events/s, and 204 fleet hosts with 2,500 processes.

| Second | Event | Result |
|---|---|---|
| 135 to 370 | 27,000 checkouts/s complete | Every window is complete, and decided 3.8 s after its end at the median. An acknowledgement takes 115 ms, and 294 ms at p99 |
| 155 | 10 bugs and their twins start to race | 5 are reported, after 129, 133, 198, 372 and 378 s. 4 are anomalies, and 1 is still pending |
| 225 | A profiler is attached to the saturated leader | `status` has no answer until 314 s. Ingestion goes on, and windows wait for up to 44 s |
| 316 | The leader is killed | `status` answers again within 12 s, with old event counts until 346 s |
| 376 | A zone with 12 collectors, the leader and a third of the processes is cut off | Windows are complete again from about 420 s. 17 s of them are incomplete, and 18 million events are sampled out |
| 440 | 8 further bugs start to race | After 300 s, 2 are reported, 2 are anomalies and 4 are pending |
| 456 | The zone returns | 6 s of windows are incomplete, and 38 million events are sampled out. Its backlog is analyzed by 630 s, after the fleet's end at 516 s |

| Role, from 135 to 370 s | Cores in its processes | Cores of its machines | Busiest thread or node |
|---|---|---|---|
| 36 collectors | 25 | 44 | Analysis, 34% of a core |
| 3 controllers | 1.7 | 2.3 | The leader, 1.1 cores and 1.7 GiB |
| 12 sandbox workers | | 27 | |
| 204 fleet hosts | 832 in the services with their agents | 1,100 | |

## Reports at a lower rate

Commit `5dac5b68` has not run at the peak. It ran with the same services, controllers, collectors and workers, but with 420 processes, 1,700 live checkouts/s, and 2,100 generated emitters, for about 5.7 million events/s.
The plan had `--instances 420 --cells 1 --bug-copies 2 --twin-copies 2 --seed 24`. One collector was destroyed between the two waves of bugs.

| Target | Result |
|---|---|
| Every bug is reproduced within five minutes | 17 of 18 were reproduced. A double charge was pending when the run ended, after about 200 s |
| A report within 30 s | **Missed:** 13 were reported, after a median of 92 s and at most 174 s. Neither double charge was |
| No false report | None on 46 correct flows |
| Complete windows | All |

[An earlier build](peak.md#the-leader-and-the-sandboxes-after-their-fixes) lost a zone's collectors and the leader for 90 s in this layout, without sampling or an incomplete window.

## Single faults

Commit `73bf7f3c` ran with 42 collectors, 420 live processes at 1,900 checkouts/s, and 2,100 generated emitters. That was 5.7 million events/s, which cost far less to analyze than live ones.

| Fault | Incomplete windows | Until the last collector had ten timely windows in a row |
|---|---|---|
| 24 busy loops on one collector, for 50 s | 0 | 4.3 s |
| A collector is destroyed | 0 | 5.4 s |
| The leader is killed | 0 | 4.4 s |
