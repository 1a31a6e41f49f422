# Checking the promises on real processes

## Problem

The simulation runs the collector's state machines, but not Raft, TLS, sockets, files, the agent or the sandbox, and it shares its
author's assumptions. The promises needed a check from outside that does not trust the cluster's counters. It was written from the
documents and the `protocol` and `emitter` modules. Of the collector and the controller, only two classes of trace assembly had been read.

## How to see that an event was analyzed

| Option | Result |
|---|---|
| Compare `analyzed` with the clients' count | Kept, but not enough: in the worst bug below the ledger was exact while 222 of 2,077 conflicts had no finding |
| `occurrence_count` of one frequent race | Rejected: a leader change may lose 5 s of counts by design |
| A lookup API for tests | Rejected: it shows storage, not analysis, and adds a test hook to the product |
| Many conflicts, each at code sites of its own | Chosen. Each must pass the log, shuffle, shard, trace lookup, Raft and the replay queue to get its finding. No service exists for them, so they start no process |

Durability is checked separately, by searching the disks for the exact bytes of acknowledged batches after a power loss of all nodes.

## How to inject faults

TCP proxies between nodes cannot drop one direction's packets, so each node has a network namespace and routing rules drop them. A full
disk is a tmpfs shrunk to its content, which gives the kernel's own ENOSPC. SIGKILL keeps the page cache, so it cannot test fsync.
Device-mapper and FUSE need privileges, and `LD_PRELOAD` needs a C compiler. A Java agent on `FileChannelImpl` therefore keeps an undo
log of unsynced writes, and also delays fsyncs.

## Does the checker fail?

Each mechanism was removed from a copy of the build.

| Removed | How | Run | Violations |
|---|---|---|---|
| fsync | `force` calls in the collector's `FileDisk` | One power loss of all nodes | 235 of 235 batches on fewer than two disks, 22 conflicts without a finding |
| Second copy | `--node-option=--copies=1` | Power loss and empty disk | 225 batches on fewer than two disks, 42 conflicts without a finding |
| Completeness gate | `Candidate` discards its missing evidence | `withhold` | 10 verdicts on the 10 conflicts with a withheld batch |
| Replay gate | `Prover` confirms every candidate | One kill | 245 false reports, 5 of 5 reruns fail |

## What it found

| Symptom | Cause | Afterwards |
|---|---|---|
| At ten times the capacity, acknowledgements fell to zero and stayed there a minute after the load ended, with no refusal | An fsync over 2 s made every emitter fail over and resend. Duplicates were queued again: one node's commits grew from 1.7 to 3.7 to 15 MB | The disk queue is bounded in time, and duplicates are not written |
| After outages, up to 222 acknowledged conflicts in a run had no finding | Incomplete candidates that the controller deferred were not offered again | They are retried |
| After 11 real power losses, 80 MB of batches took 1.9 GB of disk, and the ledger showed 2.8 million acknowledged events for 1.8 million | Each restart copied every batch again, and takeovers counted as pending | At most one copy per node |
| On starved CPUs the map went from epoch 16 to 151, and no window was decided for 330 s | Late heartbeats kept moving partitions | Expiry is damped |
| After a restart the ledger fell to zero, including 82,811 dropped events | Counts were rebuilt from the logs | The controllers replicate them every 5 s |
| A timely race became `incomplete` five minutes later | Analysis after a restart took batches deleted by retention for missing ones | Fixed |
| A real lost update was `refuted` | The service slept in code that the agent did not rewrite, so the sandbox took the request for finished | Such sleeps run in virtual time |
| A rerun exited 3 | A temporary file vanished between listing and mounting it | Skipped |

## Wrong guesses

- The first run passed with no violation although the agent had recorded none of the eight real conflicts. A conflict that was never
  sent had no rule. Now a missing access without a gap record is a violation.
- Nodes first ran with `-XX:TieredStopAtLevel=1` to save CPU. Without the optimizing compiler AES-GCM has no intrinsics, event loops
  spent their time in TLS, and recovery took minutes. The same round's sandboxes lacked a library of Redis. Its 109 faults showed the
  bugs above but do not count as results.
- The missing findings looked like pruning of accesses behind the watermark. 300 random arrival orders all gave the witness.
- The third request's read has a finding of its own on the same key. Matching by key alone would have let it hide the loss of the
  writers' finding, which is what happened in that bug.
- Bounding `acknowledged` by the events forwarded was wrong: the proxy acknowledges a withheld batch itself, and the emitter reports
  that. The bound is the events sent. `analyzed` is still bounded by those forwarded.
- Races were first kept apart by keys such as `account:hk`, with the name in the request. Once reports merged across words taken from
  the request, 54 races rightly became one report, and the test failed. The service now derives the key. The run of seed 106 with 6
  high ledger samples was this one.

## Rounds

| Build | Faults | Violations |
|---|---|---|
| Before deferred candidates were retried | 74 in 8 runs, and 11 real power losses | 556 conflicts without a finding in 5 runs, and 67 after the power losses |
| With that fix, and a new bound on `acknowledged` | 80 in 8 runs, and 9 real power losses | The total was too high in 58 of 1,658 samples, by up to 7.8%. In one run 7 incomplete findings were overwritten by "an unidentified key" once retention passed. In another, 1 conflict up to 67 s late had none under its key |
| The same, on starved CPUs | 13 | After a 107 s outage, 60 conflicts about 100 s late had no finding. 12 high ledger samples |
| With evidence kept and pending events counted once | 13, twice | 6 high ledger samples, by up to 2.2%, then none. Nothing in the ledger changed between the two, so that fault is still there |

A ninth run of the second round (seed 105) was still waiting for the cluster to catch up when its machine was released. It had reached
its time limit, so it probably had a violation; its result was not kept.

## Are the changed tests as strict?

Several parts of the harness changed after failures. A separate review, which read none of the emitter, analysis, collector,
controller or replay sources, compared each with its predecessor. Seed 208 below ran with the old heap, package, class path and
rule for named batches.

| Change | As strict? | Evidence |
|---|---|---|
| `acknowledged` is bounded by events sent, not forwarded | Looser by exactly the batches that the proxy acknowledged itself, which is right | The proxy forwards every other batch at once. The first version did not bound `acknowledged`, or the cluster's total, at all. The new bound still caught 8 high samples |
| Nodes use the optimizing compiler, and a heap of 1 GiB instead of 512 MiB | No: the rules and timeouts are the same, but nodes have more resources | The compiler is the product's default. The larger heap had no stated reason; at 512 MiB every node recovered. Nothing now tests CPU-starved nodes on purpose |
| The service left `io.raceproof`, and sleeps in its own code | No: the same rules, but it no longer sleeps in code that the agent does not rewrite, which caused the wrong `refuted` | With the old package and sleep, every timely race was reported, so the change hides no open fault |
| The service's class path holds only its own libraries | Yes | No rule depends on it. With the whole class path, 5 of 5 bundles reran |
| The service derives its keys from the name | Yes for each race, which still needs its own report. Merging by request words is not covered here | The key expression is wider, but findings are still matched by the whole key |
| A named batch's delay counts from its first event, not from its creation | Slightly looser, and right: a batch encoded late is late | Both rules give the same violation counts on the histories of seeds 201 to 203, 207 and 208 |

The review changed the workload twice, and no rule. An author of the product checked both changes.

- `1f048df`, stricter. All of the first four `corrupt_sector` faults hit a candidate blob, because those are the newest files. The
  fault now draws among directories, and has since hit segments and the Raft log too.
- `17e7049`, as strict. Runs of 300 s instead of 200 s showed real races without a finding of their own. After 32 names the agent
  takes the path's second segment for an id, and sites with more than 8 key patterns share a signature. Both are documented. The name
  is now the first segment, whose limit of 1,024 lasts about half an hour. Seeds 204 to 206 were stopped in their first minute for this
  change, and seed 209 after two minutes to free CPUs, all before any result.

## Independent rounds

Each seed ran once, on a 32-core machine with load averages of up to 300. The aim was 200 faults. Only 127 fitted: three clusters took
17 cores and were cut to two, and a run with a missing finding waits five more minutes for it.

| Commit | Seed | Seconds | Collectors | Faults | Slowest report | Violations |
|---|---|---|---|---|---|---|
| `3363e68` | 201 | 300 | 3 | 13 | 61 s | 11 races without a finding, 5 undecided timely probes, 5 ledger samples |
| `3363e68` | 202 | 300 | 3 | 13 | 123 s | 24 races and 56 probes without a finding, 3 ledger samples |
| `3363e68` | 203 | 300 | 5 | 14 | 36 s | 2 races without a finding |
| `17e7049` | 207 | 300 | 3 | 16 | 54 s | None |
| `17e7049`, old harness settings | 208 | 300 | 3 | 14 | 63 s | 2 late batches not named, under the old rule and the new |
| `a7a4389` | 210 | 300 | 3 | 18 | 68 s | None |
| `bb7755d` | 301 | 200 | 3 | 15 | 21 s | None |
| `bb7755d` | 302 | 200 | 3 | 12 | 37 s | None |
| `bb7755d` | 306 | 150 | 5 | 12 | 34 s | None |
| `bb7755d`, `overload` | 303 | 90 | 3 | 1 | 4.7 s | 71% of a capacity of 17,690 events/s |
| `bb7755d`, `destroy` | 304 | | 3 | 1 | 9.7 s | None |
| `bb7755d`, `withhold` | 305 | | 3 | 10 | 10 s | None |

| Violation | Evidence | State |
|---|---|---|
| 37 races without a finding | They began after the endpoints had merged. 25 were timely; the other 12 followed an outage and may share the next row's cause | A test error, as above. None in the 87 faults since |
| 56 probes without a finding | After a power loss of all nodes, their last accesses were acknowledged 75 to 87 s late. Each has its reader's finding, but not its writers' | Open |
| 5 timely probes stayed `incomplete` | The "missing" batches of the one examined were acknowledged 2 s before a collector got a stale disk. Another was paused 20 s later. Probably it held the only copy and the lookup was not repeated; that is unconfirmed | Open |
| 2 late batches not named | Each reason lists five gaps but not the withheld batch. One ends with "and 2 more" | Open |
| 8 high ledger samples, by up to 2.3% | Only the cluster's total | Fixed: totals come from the emitters' ledgers. None in the 87 faults since |

The clean seeds do not show that the open faults are gone, since nothing was changed to fix them.

## What the test did not cover

A second review, which read no source of the collector, controller, analysis, replay or server, listed the promises in the design and
the manual and compared them with the rules.

| Promise | Before | Added |
|---|---|---|
| Clock skew causes no false report, and a client that waits for its response keeps its order | No skew, and no sequential client | `--scenario clocks`; a sequential pair of deposits on the racy code beside every race |
| A killed emitter spoils only the time from its last seal to its death, and shows as a loss of unknown size | Emitters never ended | `kill_emitter`, and each process's lifetime in the history |
| A clean shutdown seals. Silence never retires an emitter | Unchecked | `restart_emitter`, `pause_emitter`, `only_death_retires_emitters`, `services_shut_down` |
| 99.9% and 90% complete windows | Unmeasured | `--scenario churn` |
| Faults cost time, never a right answer | One fault at a time | `--overlap` |
| Collectors join and drain under load, and a drained one holds no needed copy | Unchecked | `add_collector` and `drain_collector`, with a search of the other disks |
| Ingestion continues without controllers | Only during elections | `controller_partition` |
| Nodes restart and upgrade one at a time, and stored data stays readable | Unchecked | `rolling_restart`, `--scenario upgrade` and `offline_upgrade` |
| Every report has a bundle | Five were opened | All are opened, and five rerun |
| Tokens and card numbers stay in the service | Only the agent's tests | Both are in every deposit. Decoded batches, bundles and logs are searched |
| No false report | A report passed if any of its keys was racy | All of its keys must be |

### The two changes that had made the test easier

| Change | Decision |
|---|---|
| Heap of 1 GiB | Back to 512 MiB |
| The optimizing compiler | Kept, because no user's node runs without it. Its side effect, starved nodes, was covered by running up to four clusters on eight shared cores, which found the expiry faults below. `RACEPROOF_JAVA_OPTS=-XX:TieredStopAtLevel=1` selects the old setting |
| The service sleeps in code that the agent rewrites | Half of the keys sleep in `io.raceproof` code again, so both paths run |
| The service's package | Kept. The agent treats `io.raceproof` as its own code, and no user's service is in it. The skipped sleep was its only known effect on a verdict |

### Options for wrong clocks

| Option | Result |
|---|---|
| A time namespace | Shifts only the monotonic clocks |
| Changing `ClockReply` in the proxy | Fools emitters, but collectors would still agree with each other |
| libfaketime, with the offset in a file | Chosen. It steps a running JVM's wall clock, and `System.nanoTime` still costs 30 ns. It leaves shared memory named by process id, so the test mounts its own `/dev/shm` |

The checker first widened its tolerance by the collectors' error, which left 2,374 of 5,428 conflicts timely in seed 421. Once collectors
agreed on a cluster time, the same history passed without that allowance, with 4,881 timely conflicts, so it was removed.

The synthetic emitters run inside the test, so they are always of the new release. In an upgrade they start after the nodes, and until
then the load comes through the old agent.

### What the extended test found

These runs shared eight busy cores. Each seed ran once on the build shown, unless it is listed twice.

| Commit | Seed | Run | Faults | Violations |
|---|---|---|---|---|
| `dee98dc` | 401 | Single faults | 7 | A full disk during an election left an empty `raft-meta`, and that controller never recovered |
| `dee98dc` | 402 | `clocks` | 11 | 36 lost updates without a finding, from a spread of 2 s. Their timestamps did not overlap |
| `dee98dc` | 403 | New kinds | 5 | None |
| `1456638` | 404 | `offline_upgrade` from `dee98dc` | 1 | None |
| `7f3ec43` | 405 | Overlap 3 | 12 | None |
| `359edc9` | 406 | `churn` | 13 | After SIGTERM a request wrote 50 ms after the last seal, in no batch and no gap. A race 2 s after a kill stayed `incomplete` |
| `50ab233` | 407 | `clocks` | 11 | 18 without a finding. A restarted collector gave emitters its own time before it had heard its peers |
| `b2a1254` | 408 | Overlap 3 | 12 | 1 without a finding: incomplete offers were rate-limited, and the witness expired first |
| `f3b2c73` | 202 | Single faults | 17 | 8 of the same |
| `d3ea9b0` | 409 | `overload` | 1 | 75% of the capacity |
| `1c78b6d` | 410 | Overlap 3, four collectors | 18 | None |
| `6174c9e` | 411 | `upgrade` from `b2a1254` | 1 | None |
| `19727e2` | 408 | Overlap 3, starved | 9 | 28 without a finding, all over 120 s late. Late accesses were evicted on arrival |
| `20267b9` | 412 | Overlap 2, starved | 4 | 12 of the same, and 9 whose witnesses were discarded while a holder of their batches restarted |
| `19727e2`, `20267b9` | 413, 414 | `destroy`, `withhold` | 11 | None |
| `19727e2` | 415 | `clocks`, starved | 11 | 176 without a finding, and 3 reports after 321 to 445 s |
| `4d61e01` | 416 | `churn` | 12 | None |
| `f433ae3` | 417 | `clocks` | 11 | 345 without a finding. The log replay yielded to ingestion and did not end for four minutes |
| `f433ae3` | 418 | Overlap 3 | 18 | A Raft snapshot received from the leader was not fsynced. After a power loss of all nodes there was no leader again |
| `bd6589c` | 419 | Overlap 3 | 27 | Acknowledged batches were lost: a second disk was erased 5 s after `/readyz`, before the first one's batches were copied. A batch that no collector received was later counted as analyzed |
| `bd6589c` | 420 | Overlap 3 | 33 | 2 races up to 9 s after an emitter's exit stayed `incomplete`; a collector was cut off |
| `c31c1a5` | 421 | `clocks` | 11 | None |
| `10f9464` | 422 | Overlap 3 | 33 | 1 race 6.5 s after a kill stayed `incomplete`; a collector was paused |
| `f5205b6` | 423 | `upgrade` from `dee98dc` | 1 | None |

Each cause led to a change in the product, but the late dating of a death in seeds 420 and 422 was only shortened. No rule was loosened.

Mistakes of the test and its use:

- The four starved clusters ran together because of a scheduling error. Their failures were real, so they count.
- In seed 417 the stall began and ended with the widest skews, and clocks were the first suspect. The restarts were the cause.
- Seed 418 left no history, because a failed bundle download ended the test. That is now a violation.
- The first drains took over a minute, after which no batch from before them was recent enough to count. The batches before a drain's end
  are now counted too.

### Final round

On `d1ce3ab`, eight random runs had 252 faults and seven scenarios 38.  The aim of
200 faults without a violation was missed: the six clean runs add up to 186, and two runs failed. Seed 418 was repeated because its fault had
been fixed; a seed does not fix timing, so its pass is weak evidence of that. Seeds 512 to 514 were added to reach 200 faults, before any random
run had ended.

| Seed | Faults at the time | Violations |
|---|---|---|
| 501 | The leader was down with a corrupt segment and a second collector was cut off, when an emitter was killed | 17 probes of another service, 14 to 16 s after the kill, stayed `incomplete`. Probably the killed service had over 255 key patterns by then, so that its silence affected all |
| 512 | The controllers were partitioned 1.3 s after a kill | 1 race, 2.6 s after the kill, stayed `incomplete` |

A cluster that cannot probe has no evidence of the time of death, so `incomplete` is the safe answer. But the design promises that only the
seconds before the death are affected, and the rule keeps its margin of 2 s.

| Options | Seed | Faults | Slowest report | Result |
|---|---|---|---|---|
| `--seconds 620` | 504 | 31 | 100 s | No violation |
| `--seconds 620 --overlap 2` | 503 | 38 | 68 s | No violation |
| `--seconds 620 --overlap 3` | 501 | 36 | 133 s | **17 violations**: timely probes 14 to 16 s after an emitter's death stayed `incomplete` |
| `--seconds 620 --overlap 3 --collectors 5` | 502 | 36 | 184 s | No violation |
| `--seconds 480 --overlap 3` | 418 | 30 | 91 s | No violation |
| `--seconds 240 --overlap 3` | 512 | 30 | 42 s | **1 violation**: a timely race 2.6 s after an emitter's death stayed `incomplete` |
| `--seconds 240 --overlap 3` | 513, 514 | 51 | 53 s | No violation |

## Blind spots closed after 0.1.0

| Blind spot | Now |
|---|---|
| Faults ended within 20 s | Every tenth group lasts 130 s |
| Any late emitter waived a report, and so did any earlier late batch | Only the batches around the conflict, of its own service or one with over 255 patterns |
| Completeness was checked on a conflict's own accesses | On the seals and gaps of every emitter of its service |
| Only the final reports were compared | Each answer with the previous one, and a report's keys at every change |
| Machines were healthy or dead, and operators were right | Seven more kinds of fault. The kernel had no netem, so loss is an nftables rule and bandwidth a token bucket |

Two exemptions came with the new faults. Completeness is not required while an operator's wrong retirement may be in effect, and a vanished
host's emitter counts until it is retired.

### Second review of earlier changes

| Change | Verdict |
|---|---|
| The simulation's checker exempted all other key patterns | Looser than the design. It now covers every access of a service that touches the pattern |
| `ClusterClockTest`, the removed clock tolerance, graceful shutdown | As strict or stricter |
| `OverloadTest` bounds of 70% and 55% | Set after measuring, so they detect regressions and show no target. Unchanged. The original case, 3x on 128 KiB/s disks, now runs only with an added frequent race |
| The fault test's rules | Too loose in the ways listed above |

### Runs

The machine's load average was 30 to 220 on 32 cores. Settling was limited to 45 to 120 s instead of 300.

| Build | Seed | Faults | Result |
|---|---|---|---|
| Before `1668cc6` | 512 | 21 | No violation |
| The same | 601 | | The harness failed: nft refuses `mod 100 < 100` |
| `1668cc6` | 501, 601 | 48, 16 | In each, 5 bundles differed from the events sent, because bundles now tokenize requests. The comparison now masks letters and digits in HTTP requests, which is looser. Nothing else |
| After `72d5804` | 412, 602 | 4, 12 | 955 and 60 violations. The API had begun to group inconclusive findings, which hid the probes; the observer now lists each group's members. At load 200, three reports also took 331 to 365 s and three probes stayed pending |
| Before `6116b36` | 412, 602, 604 | 4, 21, 3 | No violation. Seed 602 had faults of 130 s |
| `6116b36` | 512, 606 | 15, 41 | No violation |
| `6116b36` | 605 | 24 | 4 reports after 303 to 385 s. One waited in the replay queue for 281 s, and three were admitted to it five minutes late. Not fixed |
| `6116b36` | 501 | 18 | 10 probes without a finding and 17 undecided |

In seed 501 one collector got a stale disk while a second was killed. All became ready, and then the second got an empty disk. A restarted collector
copied its recovered batches again only after seeing a peer leave, and it had seen none. A scripted simulation reproduced the single copies. It now always
copies them, which roughly doubles the repair traffic of a restart; that cost was not measured. Detecting a peer's lost data instead would need an
exchange of batch ids, since a stale disk looks intact.

The aim of 200 faults without a violation on one commit was missed again.

## Third review

It was made by a reviewer who had written none of the product or its tests. The corrections below have had no review of their own.

Promises 1 to 5 and the agent's half of promise 6 each have rules that use the clients' record, and `PromiseCheckerTest` breaks each. Three limits remain:
a request counts as blocked only after 30 s, only `IsolationIT` tests the sandbox, and a reader's finding on a late race's key passes for the writers'.

| Change since 0.1.0 | Verdict | Now |
|---|---|---|
| No completeness during a wrong retirement | Too wide: it excused every emitter of the service until all overlapping faults had ended | Only the retired emitter, until it is live again |
| A vanished host's emitter counts until it is retired | Sound: nothing distinguishes it from a pause, and the alert is required | |
| An unobservable simulated death needs only an alert | Too wide: the collectors' own reports decided what was observable, so a prober that never ran would pass | The initial emitters must be retired regardless, unless their hosts vanished |
| Drains are never prolonged; an instance paused for 130 s gets no requests | Sound: both would fail on the test's own timeouts, and the short faults are unchanged | |
| Bundles are compared with letters and digits masked | Too wide: a wrong method, path or amount passed | Only header values, by character class, and the card number |
| The observer expands grouped findings | As strict | |
| An empty disk with a paused peer is never prolonged | It removed a failing workload, and with it the other rules' checks | Prolonged again. 2 of 400 histories then failed (seeds 138 and 366), both on the stated limit. Only races from 15 s before the loss to the end of its second are exempt, and only from durability |
| The replay delay is divided by five after a long fault | It changed a failing test's timing | Removed. None of the 400 histories failed for it, but a larger run may |
| `ClusterClockTest` allows 4 latencies, not 3 | Sound: the spread is now twice a distance from the median, and each pair's real error is still bounded. A healthy cluster's uncertainty did grow | |
| `ExampleServiceTest` finds examples from another server | Sound: a new requirement, and another database is still excluded | |
| `OverloadTest` requires complete candidates at every factor | Stricter | |

Copies were never counted after a disk loss, so seed 501 had needed a second loss to show the missing repair. They are now counted once all nodes are ready.
That rule has not been run against a build without `8231545`.

### Runs

Each ran once, with the default settling time.

| Build | Seed | Run | Result |
|---|---|---|---|
| `9509928` | 501 | The 24 older kinds | No batch was lost in the sequence that had lost them. 14 other violations, below |
| `9509928` | 701 | `upgrade` from 0.1.0 | 3 races without a finding, 2 `inconclusive` |
| `9509928` | 702, 703 | `destroy`, `withhold` | No violation |
| `23da4b8` with the narrowed rules | 801 | Disk losses and wrong retirements | No violation |
| `3d7b315` with both fixes below | 704 | `offline_upgrade` from 0.1.0 | 3 races without a finding, 1 `inconclusive` |
| The same | 705 | `overload` | No violation |
| `630f3f7` | 901, 902 | All kinds, with three groups of 130 s | No violation in 55 faults. Four replays were retried after a failed lookup |
| `630f3f7` | 706, 707 | `clocks`, `churn` | No violation |

| Violation | Cause | State |
|---|---|---|
| 501: 11 reports after up to 636 s | The load average reached 220, partly from the review's own builds and simulations, and the API gave no status for four minutes. At least three of these races were also `inconclusive` for minutes, because the worker's lookup of readers had found no leader | The worker now delivers no verdict after a failed lookup, and the job runs again. The stall is not fixed |
| 501: a rolling restart timed out, which counts for its three faults | At that load a collector took 75 s to start, and was then ejected for round trips of 20 s | Open. The repair traffic that `8231545` adds to each restart may contribute; that is unmeasured |
| 701: 2 replays threw `FormatException` | A 0.1.0 agent's reader example got the candidate's store identity in place of its address | Fixed |
| 701, 704: 3 races each without a finding | One writer had the old agent and one the new, and they identify the store differently | Open, and in the changelog |
| 704: a race between two new agents was `inconclusive`, since its harm "remains when the requests do not overlap" | Unknown. Its readers had the old agent, but so did those of the next race, which was reported | Open |

In the rolling upgrade, old and new collectors rejected each other, so two nodes took over 60 s to be ready, and the old worker could complete no job.
Neither lost a batch or stored a verdict.

## Results before deep checkouts

[The journal](fault-testing.md#third-review) names the build of each run and the evidence for each violation. Each ran once, two at a time on nine
shared cores of a virtual machine. The random runs had `--overlap 3`. Seeds 901, 902, 706 and 707 ran last, on one build.

| Options | Seed | Faults | Slowest report | Result |
|---|---|---|---|---|
| `--seconds 400` | 901 | 31 | 54 s | No violation |
| `--seconds 360 --long-every 4` | 902 | 24 | 207 s | No violation |
| `--seconds 240 --long-every 0`, 11 kinds of fault | 801 | 17 | 172 s | No violation |
| `--seconds 620 --long-every 0`, 24 kinds | 501 | 39 | 636 s | **14 violations** at a load average of up to 220: a rolling restart timed out, and 11 reports were late |
| `--scenario destroy` | 702 | 1 | 19 s | No violation |
| `--scenario withhold` | 703 | 10 | 15 s | No violation |
| `--scenario overload --seconds 90`, with credits, on four cores | 505 | 1 | 4.9 s | No violation. 95% of the disks' bandwidth at ten times that, memory up 6% |
| `--scenario offline_upgrade`, from 0.1.0 | 704 | 1 | 85 s | **4 violations** while old and new agents were mixed: 3 races had no finding, and 1 was `inconclusive` for an unknown reason |
| `--scenario upgrade`, from 0.1.0 | 701 | 1 | 193 s | **5 violations** in that phase: 3 races had no finding, and 2 replays failed for a cause that is corrected |
| `--scenario upgrade`, from `3e4ec1ee`, on four cores | 701 | 1 | 12 s | No violation |
| `--scenario churn` | 707 | 19 | 10 s | No violation. 100%, 100% and 98.9% complete windows |
| `--scenario clocks` | 706 | 11 | 13 s | No violation |

The four random runs have 111 faults, 19,592 conflicts and 411 reports. None lost an acknowledged batch, had a false report, or gave a verdict that
promise 3 forbids.

At commit `06eb342d`, on 32 cores at a load average of up to about 200, `--seconds 400 --overlap 3 --seed 901` had no violation in 12 faults and 65 reports.
The slowest report took 254 s, and 1,632 of 3,258 conflicts were incomplete. A [second checker](recorded-requests.md) ran 108 faults there. It found all 174 timely
races reported and no false report, and one batch on fewer than two disks, which [that checker's own error reproduces](recorded-requests.md#the-batch-on-fewer-than-two-disks).

These ran once each on nine shared cores. The zone scenarios had `--collectors 6`:

| Options | Seed | Load average | Result |
|---|---|---|---|
| `--scenario zone_loss` | 1 | About 70 | No violation. Three races were reported 17 to 21 s after the evidence. [The journal](evidence-of-death.md#a-zone-that-is-cut-off) has a failed run of an earlier build |
| `--scenario slow_zone --seconds 60` | 1 | About 55 | No violation. All 20 races were reported, the slowest after 16 s |
| The same | 2 | 120 to 165 | **9 violations:** 8 of 16 reports took over 60 s, up to 130 s. Before the fault, the start and the first report took three minutes |
| `--seconds 240 --overlap 3` | 901 | About 90 | **6 violations:** after the power loss of all nodes, the last of 18 faults, they were not ready within two minutes. The test then skipped the retirement of a vanished host, which explains three of them |

On 32 shared cores, `cases/run-groups storage/rolling-upgrade` passed at a load average of 80 to 190. `--scenario controllers --seed 708` passed once, at 10 to 80,
and **failed in [all runs](bugs/C2.md#runs) that exceeded 100**. In the last, the restored nodes were not ready within 120 s, and 4 of 7,364 conflicts' findings
were absent from the last sample, probably because they changed state between its two requests.
