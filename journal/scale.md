# Scale

## A fleet that fits 1,000 machines

Reading the fleet with 1,000 hosts in mind showed three things that grew as hosts times instances. All were changed before
the first run, so none has a measured cost.

| Problem | Change |
|---|---|
| At start, every host connected to every listener: 3 million connections | A host waits for its own processes, and the steps of `bin/scale` are the barrier |
| Checkout keys were sharded by id, so every instance connected to every Redis | A service's checkout keys live on one shard |
| Every load generator sent checkouts to every instance | Each host enters through its own range of services |

Checkouts moved from the JDK's `HttpClient` to `HttpURLConnection`. The profile had put three quarters of the samples in the
client, so a threefold gain was expected. Alternating 5 s samples gave 1,001, 934 and 1,012 µs per hop before, and 776, 763
and 790 after: 21%.

On the real machines a hop cost 2.8 ms in the services, with the agent, and 5.9 ms in all. So the estimate of 940 cores was five
times too low. A hot row at 2,000 requests/s stalled its service, hence `--hot-lines`.

## Live runs

Each row is one run. Several changes went in between runs, so no gain below is that of one change alone.

| Machines | Condition | Found of 31 | False | Slowest report | What broke |
|---|---|---|---|---|---|
| 53 | 120 services, 600 checkouts/s offered | 28 | 0 | 202 s | Replays took 30 s each; 29% of checkouts failed or were shed |
| 250 | Collector destroyed after most reports | 29 | 2 | 54 s | Clock skew; the loss caused sampling |
| 278 | Collector destroyed at the start of the races; 32 one-core sandboxes | 23 | 2 | 110 s | Opposing edges; long gaps |
| 250 | The same loss, clocks 50 ms apart | 24 | 0 | 44 s | Five misses were inconclusive for clock uncertainty |
| 250 | Clocks synchronized | 28 | 0 | 60 s | Three such misses |
| 250 | Opposing edges resolved; scored 80 s after the load, not 10 to 40 s | 31 | 0 | 73 s | |
| 1,000 | The same build | 0 | 0 | | Windows incomplete |

### One private Redis per shard

With 40 shards, each sandbox accumulated over 20 servers at `--hz 100`: 2,200 wake-ups per second, each of which invalidates a
quiescence scan. 30 of 32 stack samples were in that scan. The high rate existed only to expire shortened blocking polls. Servers
now run at `--hz 1`, and the proxy wakes them after such a poll. They start only when a plan needs them, and a host with more than
24 is replaced. Sixteen slots went from 0.5 jobs/s to about 3 while the new bugs were queued.

A wrong guess: checkout replays, with 50 processes each, were expected to hold every slot, so jobs with 16 or more processes were
limited to a quarter of the slots beforehand. Checkout conflicts commute and are refuted without a process, so that limit has no
measured gain.

### False reports from clocks

All four reordered a request with the one whose response its client had waited for. One machine cannot show this.

1. An emitter took its own collector's clock as exact. Collectors were tens of milliseconds apart, so a debit seemed to start before
   its account was opened. Synchronizing with the leader was rejected: the reference changes with the leader, and a heartbeat's round
   trip would add uncertainty on one machine too. Collectors now bound their spread from the send times of progress messages, and
   emitters add it to their uncertainty.
2. With 50 ms of uncertainty, each request had possible edges to the other, and the scheduler broke either. Calling every such tie
   inconclusive removed the false reports, but lost three bugs even with synchronized clocks. Now one direction is kept: that of a
   possible response, else of the values read, else of the clocks. Ties between replies of stubs stay inconclusive.

The last rule is not a proof. Two blind writes that an outside relay orders within the uncertainty can still be reversed. It has run
only with synchronized clocks.

### A collector's loss

Replay rounds of 16 MiB blocked the thread that acknowledges, and the fleet sampled out 3.8 million events. Pacing repair copies left
2.5 million, with a shorter log. Rounds of 2 MiB, and removing a `String.format` from each log read, left none. Analysis still pauses
for 10 to 20 s.

Sampling also dropped events that had started before its end and finished up to 90 s later, and their gaps covered all that time.
Events longer than a second are now kept.

### 1,000 machines

The count of complete windows stopped at 11,800 within 20 s of the start of the load, before the collector was destroyed. There were
7 to 19 alerts from then on, and at least five fleet machines had broken links. The alerts' text was not saved, and there was no
second run. The likely cause is the rule that silence spoils every pattern when a service has none known: the links failed just as
the first traffic arrived. `DefectList.compactDefects` also widens merged defects to all patterns. At this size some machine is always
cut off, so both rules need a test with a few partitioned emitters among thousands.

## Generated load on 32 collectors

| Build | Machines | Offered | Acknowledged |
|---|---|---|---|
| First | One core | 10 M/s | 0.1 to 0.5 M/s |
| One write per peer and tick; generators shrink their window when refused | Two cores | 5 M/s | About 5 M/s, p99 7 to 9 s, with sampling |
| BoringSSL; at most 64 recent assemblies | Two cores | 10 M/s | About 6.5 M/s |
| The same | Two cores | 5 M/s | 5.0 M/s, p99 1.3 s |
| 2 MiB rounds; new classes offered first; longer deferrals | Two cores | 6 M/s | 5.2 M/s, p99 50 s |

In the first run a collector received 11 MB/s of batches only to refuse them, and the JIT compiler had used more CPU than the event
loop. On cold collectors the JDK's AES-GCM took 148 of 440 event-loop samples, because its intrinsics need C2.

The last row is a failure. The log was not being deleted, and the guess was that repeated offers displaced classes that had never been
offered and so retained it. Reordering the offers, and shedding benign candidates at a full queue, changed nothing: the queue still
filled and the log still grew. A candidate with an anomaly is resent for as long as the queue is full, and retains the log meanwhile.
Before that change the leader received 36 MB/s with no load running. [The hand-off was then redesigned](replay-scheduling.md#a-backlog-of-thousands-of-classes).
Whether the smaller rounds lowered the saturated rate was not isolated.

## Ten million events per second

With a faster shard, the first run at 10 million/s collapsed although the machines had idle CPU. Cold collectors lagged by 2 s and began to
refuse. The statuses then showed a wave: some collectors had no connection and their neighbours had 240.

| Probable cause | Change |
|---|---|
| A collector that lagged while most did not closed its connections. But shuffle lag follows the slowest shard, not the collector's own ingestion | Shuffle lag closes no connection |
| Generated emitters all failed over to the next collector. Real ones choose at random | So do the generated ones |
| At the end, every event loop was saturated at 0.7 million events/s. The guess was that late accesses cost 20 times as much; they cost 1.6 times. Each tick judged every witness against every window defect | Judged once per window, in a commit after the second run |

The second run also ramped the load over 84 s and pre-touched the heap. Its lag stayed near 1 s or below, so it hardly exercised the fixes.

The same four machines used 1.4 cores in a cluster of 4 and 2.1 in a cluster of 32, so the 66% efficiency is not processor variation.
Most of the loss comes before 16 collectors, so messages between all pairs do not explain it. Each generator adds its own call trees,
so every shard also sees more sites and conflicts. The two effects were not separated.

## Rehearsals for the second run on 1,000 machines

| Machines | Found of 31 | What broke |
|---|---|---|
| 40 | 23 | A saturated JVM's emitter stayed silent for 150 s. Its 70,000 late accesses to the hot row then blocked a collector until it was expired. An exception in one replay killed the sandbox's warm processes |
| 53 | 24 | Twelve cold JVMs per core took up to 80 s to warm up. The replay after a collector's loss made the fleet sample. Generated emitters had no timeout, so 404 stayed on the destroyed collector and spoiled unrelated windows |
| 66 | 30 | The replay of a pipeline of 100 commands did not finish in 90 s |
| 19 | 31 | |

Checkouts now choose an instance by order id and keep idle connections for ten minutes. That was meant to lower the cost of a hop, which
is still about 6 ms. No rehearsal had six replicas per service, so the change has no measured gain.

## The second run on 1,000 machines

It reported 29 of 31 bugs while up to 112 emitters were silent, so silence no longer spoils unrelated patterns. 3,000 checkouts/s was
extrapolated from machines that were 42% busy at 2.4 checkouts/s each. It was probably too high for the slowest ones: no emitter was silent
before the load, and three were at the end.

It also reported `cashback/recheck`, a correct flow. The report says that a job read an absent balance and overwrote a concurrent write.
The schedule reordered the job with the request that opens the wallet, which production orders through a third request, the enrolment.
The flow alone did not reproduce it on one machine. A 400 ms delay before the job's first read did, with the same finding id: the job starts
before the wallet is opened, and learns of it from a read. After [the fix](replay.md), the same command made no report.

The run was planned with almost no slack. Copying the builds took 166 s instead of about 40 s, and the machines had to be released
before the hosts' audits and CPU samples were fetched. The run still exceeded its budget. A future run should send those results to one
machine as it goes, export every bundle, and shorten the load when the set-up is late.
