# The peak on live services

## The question

Do the promises hold at 30,000 live checkouts/s, with 400 services in 2,500 processes and three zones: every race inside a deep checkout reported in time, and no false report,
with a row at 5,000 accesses/s, a destroyed collector, and later a zone cut off?

One machine cannot answer it. The peak is 825,000 hops/s, which is over 400 cores at 0.5 ms each, and 2,500 JVMs need over 1 TB.
Two smaller questions also need machines:

- What does a checkout cost on them, with 20 JVMs on eight cores and tunnelled packets? That sizes the peak. Six fleet hosts answer it, and also rehearse the faults and the collection of results.
- Do 32 collector cores survive a step from 2.5 to 10 million generated events/s? The generators alone need more than one machine.

The first peak has [its own results](first-peak-measurements.md). Its runs together took 489 core-hours, of which the peak took 422. [The second peak](#the-second-peak) follows at the end.

## A cheaper checkout

The last run on many machines paid 6 ms per hop, with C1 and with nearly every call and access crossing a tunnel.

| Option | Result |
|---|---|
| C2 and a 96 MiB young generation | 0.61 ms in the services and 0.83 ms in all on one machine. A JVM spends 20 s of CPU in C2 in its first 210 s. Not compared with C1 in the same run |
| JDK 25 with compact headers | 0.63 ms, beside the row above. Not adopted |
| `SCHED_BATCH` | 0.61 ms, and 5% fewer context switches. Not adopted |
| Cells | With C2, 1.3 to 1.7 ms in all on separate machines. Their gain alone was not measured |
| Routing to the nearest following instance, without cells | Not built. A service's keys would still be remote for five instances of six |

A hop switches context 15 times: 3 in the HTTP server's dispatcher, 7 in workers, 3.6 in Redis, and 1.4 in the agent's Redis probe thread. The goal of 0.5 ms was missed, and the estimate of 110 machines was half of the need.
A hop makes 3.1 accesses, not the 2 of the design's estimate. The checkout's code was left as it is, because the corpus of deep flows uses it.

Two mistakes in the cells cost a rehearsal each:

- Each cell had keys of the same names on its own shards. Analysis identifies a key by its name, so the cells' counters merged, and replays were inconclusive. The names now include the host.
- A consumer learns its queue from its environment, and the catalog has the first cell's. In 22 of 96 stacks, a replay engine was waiting 3 s for a consumer that polled another queue. Planted flows now use the first cell's checkouts.
  The limit is real for a service that is configured like that.

## Rehearsals

Each had 40 services and 63 to 65 cores. The builds differ in many changes, so no row gives the gain of one.

| Build | Load and faults | Result |
|---|---|---|
| `085caa3b` | 700 checkouts/s; 8 sandbox cores; 40 bugs at once, twice; a zone cut off | 0 of 80. Three two-core collectors were overloaded at 150,000 events/s. The failover read 354 s of log and gained 0.3 s per second, and `emitters watch` waited for it |
| A merge of unreleased work on collectors, agent and replay | 400 checkouts/s; 24 sandbox cores; 40 bugs at once; a collector destroyed | 6 after 100 s and 10 after 180 s. The failover read 183 s of log within 18 s, with no incomplete window |
| `46214456` | The same load; 10 bugs at once | 3 after 100 s, and one report on a correct flow |

The first showed what generated events had hidden. A key's variants include the endpoint at which the request entered, so a hot key of a deep checkout has up to 40, and each access was decoded against all of them.
That took 30% of the busiest collector, and trace lookups another 17%. Commutative pairs are now skipped before decoding, and the analysis thread fell to 9% of a collector's samples in the second rehearsal, which also had the new key names.

The report in the third is on `repeated-cancel/check-first`. Alone, two accepted cancellations are harmless. As items of checkouts, each acceptance charges a customer, and the report names that second charge.
No bundle was exported then. Later bundles showed that the report was true, and that the label was wrong at depth.

After those rehearsals the time to report was a known miss. The peak was still run, for the questions that were open: whether 2,500 real emitters can be analyzed at all, and what a fault does then.
Its waves had 10 and 8 bugs instead of 40, so that the sandboxes would not hide the answer.

## The peak

Ingestion held, and the failover that had taken 18 s with 83 emitters did not end with 2,500. The wrong guess was that the second rehearsal had cleared it: that one never had a late emitter, so its lists of defects were empty.

1. Four workers refuted 5.4 classes/s while over 150 arrived. Deferred classes retained the log from the start of the ramp.
2. The lost collector's partitions were rebuilt from all 245 s of it. Acknowledgements slowed, and every emitter became late.
3. Each late emitter adds defects. On every tick, each waiting witness was judged against all of them (`WitnessJudge.judgeWitness`, 34% of the samples), and the view was encoded again for each of 35 peers (15%) and decoded (8%).
4. That is the thread that acknowledges. It was saturated while the machines used 1.6 of 4 cores, and acknowledgements fell to 40,000 events/s after the zone's loss.

Warning signs came before the fault: the lag had risen from 1 to 7 s, and the pending events to 39 million. So the cluster might not have lasted without it either.

Candidate fixes are to judge a witness only when a defect of its windows changes, to encode a view once,
and to let harmless classes retain no log.

The zone was cut off on schedule although the cluster had not recovered, so that fault has no result of its own. It was reconnected 25 s early, since nothing was changing.

## The step

| Build | Acknowledged of 9.98 million/s | Incomplete windows | Normal service after the step | Longest time without a planted finding | Collector cores |
|---|---|---|---|---|---|
| `9fd37df4` | 9.54 million | 29,184, which is 57 s | 29 to 32 s | 26 s | 18.0 |
| `86dfef3d` | 9.96 million | 0 | At once | 9 s | 14.7 |

Neither collapsed or lost an event. In the first, a few emitters stayed over 15 s behind while the mean backlog was 2 to 4 s, because a credit covered one batch per round trip. The second sizes a credit by the backlog.
The two ran on different machines, once each, so some of the gain may be theirs.

## Mistakes in the runs

- A pipe after `bin/scale start` never closed, because the observer's sampler had inherited it. That cost 200 s of the second rehearsal. It is fixed.
- Uncompressed profiles exceeded the size that could be copied, and the first rehearsal's profiles of the failover were lost.
- Starting 254 machines and copying the build took 305 s, or 38% of the peak's cost.

## All emitters late, with generated events

Does bounding the cost of defects let 36 collectors recover once 2,500 emitters are late and the replay queue is full? The cost grows with peers and emitters, and 36 collectors at 5 million events/s do not fit one machine.

Both builds ran once on the same 36 two-core collectors, with no sandbox worker. After 110 s, one collector was killed and the generators were cut off for 25 s.

| Build | Incomplete windows | Sampled out | Emitters' buffers empty after |
|---|---|---|---|
| `86dfef3d` | 11,776 | 22.4 million | 66 s |
| With "Bound the cost of window defects on the collector's thread" | 11,264 | 22.9 million | 100 s |

**The test does not reproduce the collapse, so it says nothing for that change,** and its one run with it was the slower. Generated traffic has 356 signatures, and almost no class was deferred when the emitters were late.
So late emitters alone are not enough. The waiting witnesses are probably needed too, and a generator must first produce tens of thousands of classes.

## The second peak

### Questions, written before the runs

- Rehearsal, on 83 cores: with all 400 services in the catalog and 32 otherwise idle sandbox cores, where does the time from a first harm to its report go? 400 JVMs and the sandboxes do not fit one machine together.
  It also tests the smaller archive, the timeline's collection, and the three waves.
- A second rehearsal: do the changes to the queue, the proofs and the collectors shorten that time, and do the scripts still work with them?
- Full size: where does that time go at 30,000 checkouts/s while the cluster is healthy? Do the collectors now recover from the loss of one, and of a zone, and is every acknowledged event analyzed afterwards?
- After the full-size run had collapsed, on a quarter of the machines: with bounded analysis steps and no profiler, does the cluster stay timely at a similar load per collector, and through the loss of a collector and of a zone?

### Answers

[Its measurements](second-peak-measurements.md) and [where the time goes](where-time-goes.md) have the figures.

| Run | Core-hours | Answer |
|---|---|---|
| Rehearsal | 11 | The time went to the sandbox slots: 2 of 10 bugs. Its one report on a correct flow was the wrong label again |
| Second rehearsal, and a smoke test | 10 | 6 of 9. It also showed that the scoring host needs the server's jars |
| Full size | 373 | The collectors collapsed before any planned fault, so the main question has no answer at that size |
| A quarter | 90 | Timely while healthy and through a collector's loss, with an exact ledger. A zone's loss delays reports by minutes |

### The collapse

The acknowledging thread, which was saturated in the first peak, now stayed below 45%. The next limit was the analysis thread.

1. The watermark is the minimum of 2,500 emitters' seals, so it stalls and then jumps.
2. Each collector analyzed the whole jump in one task. Shuffled accesses were confirmed on the same thread, behind it.
3. Every sender's lag then passed 3 s, so all 33 collectors withheld credits.
4. The emitters sealed later, and the next jump was longer.

The first guess was that this happened to a healthy cluster. The threads' counters showed otherwise: in both long stalls, the busy collectors were those on which a flight recording had just started, probably because that deoptimizes the hot loops.
**So the measurement very likely triggered the collapse.** The weakness is real all the same. The pulses began 70 s before the first recording, the loop went on for 90 s without one, and a slow machine is within the targets.

The fleet reached 21,200 to 24,200 checkouts/s, against 26,300 in the first peak on as many hosts. The hypervisor took more of their time, and 56 checkouts in flight instead of 40 did not help.
The services' CPU per checkout was 38 ms against 30 ms, from an earlier point of their warm-up. Whether the agent's changes add to that is not known.

### Mistakes and choices

- Do not attach a profiler during the interval that is measured. Start the recording with the JVM, or use the threads' counters, which were enough to find the cause.
- About 200 s, or 105 core-hours, went to halving and pausing the load in the hope of a healthy wave. Ending the run at once would have paid for a second one at half size.
- The quarter-size run had the peak's load per collector, but a shorter wait for the slowest machine, and no slowed collector. It does not show that slices cure the collapse. The old build did not run at that size.
- Its load ended 30 s after the zone returned, so the third wave's bugs had no later occurrence.
- 33 collectors ran instead of 36, to make room for more workers within 256 machines.
- The archive for a fleet host shrank to 25 MB. Starting the machines, copying and starting the services took 226 s, against 305 s for the first two alone.
- Destroying the fleet's hosts first lets the ledger settle at a ninth of the cost.
- `score` did not end within 14 s on a saturated host, and needs every gateway. Both runs were scored afterwards from the collected files, with a throwaway caller of `Scorer`.
- Sandboxes wrote a line and its line break separately, which interleaved the first rehearsal's timeline.

## The real number of nodes, with one live cell

### Question, written before the run

The leader's redesign, the collectors' bounds and the analysis of fresh data first have run only on one machine. Do 42 collectors and three two-core controllers stay timely with 2,500 emitters and 6 million events/s,
and recover from a slow collector, a destroyed one, a killed leader and a lost zone? The costs that grow with peers and emitters do not show on 32 cores.
Generated traffic alone has too few classes to load the leader, so one cell of 400 live services runs beside it.

### Answer

`73bf7f3c` ran once on 86 machines, for 91 core-hours, after a rehearsal of 2. There were 42 collectors in three zones, six workers with six slots on eight cores, 420 live processes and 2,100 generated emitters.
They sent 5.7 million events/s, of which 1,900 checkouts/s were live. So the collectors had the peak's peers, emitters and bytes, but a twelfth of its pairing.

| Second | Event | Result |
|---|---|---|
| 0 to 265 | No fault | One leader, at 1.0 core. Every status answered, and every window was complete, 2.6 s after its end at the median |
| 267 | 24 busy loops on one collector, for 50 s | No incomplete window. The slowest 1% took 4.3 s |
| 337 | A collector is destroyed | No incomplete window. Ten timely windows in a row after 5 s. The replay of 300 s of log took 26 s |
| 402 | The leader is killed | No incomplete window, and timely after 4 s |
| 477 to 567 | A zone with 14 collectors and the new leader is cut off | **No complete window.** [Emitters walked through the zone](bugs/emitters-walked-through-a-lost-zone.md), and [replays failed](bugs/replaced-collector-blocked-replays.md). 9 million events were sampled out |
| 567 to 630 | The zone returns | **No window decided for 30 s,** and 34 million events sampled out, with half of the collectors' cores idle |

**The sandboxes were the limit from the first wave on.** 10 of 42 bugs were reported, after 162 s at the median, and 17 reproduced. None of 115 correct flows was reported.
A validation took 68 to 309 s on the saturated workers, and from 380 to 530 s the 36 slots ended about 70 jobs. Three proofs were of a near miss, while the occurrence that did the harm waited. Three replays [failed in a sort](bugs/sort-by-a-changing-key.md).

The earlier tables counted each sent packet three times, on two tunnels and the interface beneath them. So the collectors of the third peak sent about 0.7 GB/s to store 0.6, and not 2.1.

## The fourth peak

### Questions, written before the run

1. With all traffic live, do 36 collectors and two-core controllers stay timely for five minutes? The run above had a twelfth of the peak's pairing, classes and candidates, and the collectors have become cheaper since.
2. Is each planted bug reproduced within five minutes, also after a slow collector, a destroyed one, a killed leader and a lost zone? A real zone's loss also takes a third of the emitters, which must be retired.

Only 2,500 real processes give that traffic.

### Answers

[Its measurements](fourth-peak-measurements.md) and [where the time goes](where-time-goes.md) have the figures. The run took 409 core-hours, and its rehearsal 2.

1. **The collectors do, and the leader does not.** Ingestion and analysis ran at a third of their capacity. The leader's machine lost 35 to 45% of its two cores to the hypervisor, and the tunnel and the compiler took 0.45 more.
   With half a core for requests it stored 10 candidates per second, while 480 classes appeared. It kept its role, because it took its saturation for its own load.
2. **No.** [Anomalies waited behind harmless classes](bugs/anomaly-waited-behind-harmless-retries.md), and then for deliveries. The zone's loss itself was survived, with its 833 emitters retired.

The run was ended early, so a slow and a destroyed collector were not tried on live traffic, and the healthy period was four minutes.

### Mistakes

- **A profiler was attached again,** although the second peak had taught not to. It was meant to explain the slow admission. The leader then answered no status for 90 s, and half of its samples were TLS handshakes, with 625 connections open.
  So the profile shows only the stall. The weakness is real: a pause of a few seconds makes each caller open further connections.
- The fleet was destroyed 16 s into the third wave's races, which therefore have no audit. Two of its bugs were reported all the same, and are not counted.

Three bugs of this run, and three in the run before, were anomalies because production's record "does not show" one order of the proof. No bundle was exported, so that took another run.

## Unwitnessed proofs on separate machines

### Question, written before the run

Why does production's record not show the order of some deep proofs? On one machine, 10 of 10 deep bugs were reported even with 25 ms added to each process's uncertainty, so that is not the cause.
What remains needs separate machines: real clock offsets, network latency to the stores, and instances on different hosts. Six fleet machines and three sandbox machines suffice, and the anomalies' bundles are the result.

### Answer

[Two requests had missed the same cache](bugs/shared-cache-miss-unwitnesses-a-proof.md), and a near miss was replayed before the harmful occurrence. The uncertainty was 4 to 6 ms per process. The run took 13 core-hours.

Its 24 slots on 32 cores reported only 6 of 24 bugs within nine minutes. The overloaded fleet's consumers lagged by a minute, so all candidates arrived late and together, and [validations restarted every process](bugs/validation-restarts-every-process.md).

## The leader and the sandboxes after their fixes

### Questions, written before the run

1. Does the leader now keep 72 slots busy and admit each planted bug at once, beside 36 collectors and 2,500 emitters? Its benchmark on one machine has stand-ins for all of those.
2. Is each bug then reproduced within five minutes, and what holds up the late ones?
3. Do a zone's loss and its return still cause sampling?

As in the third peak, 420 live processes and generated traffic suffice, for a third of a full run's cost.

### Answers

The run had 1,700 live checkouts/s in 5.6 million events/s, and took 96 core-hours. It ended two minutes after the third wave of bugs. [Where the time goes](where-time-goes.md#after-the-leaders-fixes) has its table.

1. **Yes.** Half of the bugs were leased 4.3 s after their harm, and the leader's machine was two thirds idle. About 30 of the 72 slots ran while proofs did, because harmless jobs leave those their cores.
2. **25 of 26 were reproduced, and 16 reported, after a median of 94 s.** One took 341 s, and one was pending at the end. No report was false. Three of the nine anomalies are expected. The others had four causes:

   | Bugs | Cause |
   |---|---|
   | 3 | [A shared counter had a reader for each caller](bugs/counter-has-a-reader-per-caller.md) |
   | 1 | [An omitted `EXPIRE` looked like a missing acknowledgement](bugs/omitted-expire-looks-unacknowledged.md) |
   | 1 | The leader's search for refunds fell behind the logs' retention. Its one thread waited for a lookup in all three stack samples |
   | 1 | A payment that raced with its cancellation had no proof. Not examined |

3. **No.** A zone with the leader and 12 collectors was cut off for 90 s. No window was incomplete, and no event was sampled out or dropped. It held no emitter.

Exporting the anomalies' bundles before the machines were returned made each cause a replay of one minute on one machine.

## Double charges at size

### Question, written before the run

Are double charges and oversells now reported among 400 services? The search for refunds has a new design, and the search for later repairs has been added to it. Neither has run beside 36 collectors. The layout is that of the run above, with another seed.

### Answer

**Not yet: neither double charge was.** The run of `5dac5b68` took 81 core-hours. It had 18 bugs in two waves, and a collector was destroyed between them. It ended about 200 s after the second wave.

- 17 bugs were reproduced and 13 reported, after 9 to 174 s and a median of 92 s. No report was false, and no window was incomplete.
- Both oversells and one of two coupons were reported, and no finding was left with an unknown refund. The leader's search thread was still busy in at least three of four stack samples, now with later writes.
- One double charge's validation again found over 512 readers, so the counter was not the only such key. Its bundle does not name the key, which the worker now logs. The other was still pending at the end.
- The other coupon had no proof, which was not examined. Two further anomalies are expected.

## The fifth peak

### Questions, written before the runs

1. Are deep double charges reported among 400 services, now that a validation [omits the requests that read a ubiquitous key](bugs/counter-has-a-reader-per-caller.md)? The cause was inferred, and only 400 processes show it. A run without generated traffic and with six collectors suffices.
2. At full size, does the redesigned leader stay timely for five minutes, and is each bug reproduced within five minutes? It has run only at a sixteenth of the live checkouts.
3. Does that also hold after a slow collector, a destroyed one, a killed leader and a lost zone?

### Answers

1. **Yes.** On 196 cores, with 700 checkouts/s, all 11 bugs were reported, after a median of 67 s and at most 119 s. Three were double charges, and no report was false. The run took 21 core-hours.
2. **The leader does, and 8 of 9 bugs were.** [Performance](../docs/performance.md#the-peak) and [where the time goes](where-time-goes.md#the-fifth-peak) have the figures. The leader used 0.8 cores, and accepted each bug within 5 s.
3. **Ingestion and windows do, and the sandboxes do not.** No event was lost or sampled out. The four waves came within 210 s to save core-hours, which was more than 96 sandbox cores can prove, so the faults' own share of the delay is unknown.
   Two bugs of the last wave were anomalies, because the cut zone could have sent their refunds.

The full run took 594 core-hours, of which starting 204 machines and their services was 177. The network between two of them and their peers was incomplete at the start.

Not fixed, because no budget remained to test a change of the queue at this size:

- A further class of a reported flow still gets a full proof. Skipping it needs a rule for which classes share a cause.
- The generated traffic's requests are not in the agent's encoding, so their replays fail with a decoding error instead of a missing catalog entry. Either is `inconclusive` at once.
- The slowed collector passed its load test twice while it was still slow, and each readmission moved its partitions again.
- Two lookups of the session key's readers still exceeded the limit of 512. Their jobs were not identified.

## A zone's loss with the longer backfill

### Question, written before the run

A rebuild now reaches back to the oldest waiting anomaly, and lost events of a possible repairer now veto a report. At full size, anomalies wait for minutes. Do windows stay timely after a zone's loss, and are deep bugs still reported?
Only 400 services keep such a queue. Twelve collectors with the peak's events each, mostly generated, suffice.

### Answer

**Yes.** `86b54003` ran with 700 checkouts/s in 2.1 million events/s, for 44 core-hours. A zone with four collectors was cut off for 90 s, and held no emitter.
No window was incomplete, and all were timely again after 10 s. All eight bugs that a proof covers were reported, after 44 to 207 s, and four of them began during the cut. None of 16 correct flows was.
Generated events are cheap to analyze, so the longer rebuild's cost at the peak remains unknown.
