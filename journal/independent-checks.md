# Independent check of the changes since 3e4ec1ee

The tester is a model that had written none of the code. It followed the manual on real processes: three or four collectors, one sandbox worker,
and a Redis service written for the check. The builds were affbc9f4, 83bc6ad3 and that with the two fixes below. Each scenario ran once, without load on the service.

| Scenario | Result |
|---|---|
| Rolling upgrade from 3e4ec1ee with three reports and an inconclusive finding | All were kept, and the reports stayed reports without another post. Their bundles differed only in `occurrence_count`. The three old bundles reproduced |
| An anomaly found by a new worker under old controllers | `inconclusive`, then `anomaly` after the last restart |
| `decide bug`, with the leader killed at once; two restarts of all nodes | The decision and the findings survived. Each report was posted once, and no anomaly |
| `reporting` changed through all values and an invalid one | States followed within 5 s, with no repeated post. The invalid value raised an alert |
| Export and replay of an anomaly; `decisions` pasted into a CRLF file; 11 bad inputs to `decide` and its API | As documented |
| An accepted overbooking, then the same code with a stock decrement, and with a charge | A new anomaly, and a report |
| An accepted lost view count, then lost credits in the same code | **Hidden.** Fixed, see below |
| Tokens, codes and words of 12 or more letters that a response names after 7 to 130 s | No copy in the nodes' files, with zstd and gzip frames decompressed. The search did not decode base64 |
| Words of 10 and 11 letters, also in a fast request | **In clear.** Fixed, see below |
| A number of 5 digits | **In clear.** Listed in the [known bugs](bug-status.md) |
| Lost updates in requests of 7, 12 and 65 s, with balances up to 7,500,000 | All four were reported. One of 65 s is first `incomplete`, with the advice to check the collectors |
| A lost update across a hop that forwards only W3C headers | Reported |
| A hop that forwards nothing | `inconclusive`, and `status` named the hop |
| `redis-cli` writing a watched key | An alert within 25 s |
| Two watched services that wrote shared keys with 16 kinds of commands for 45 s | No alert of an unrecorded writer |
| Both nodes of a zone killed 0.6 s after a race | Reproduced 17 s later |

Not tested: SQL, brokers, the web UI, credentials, `decide undecided`, and withdrawals.

## A short word that is a whole value

A request read `birchraven` from Redis and returned it as `password`. The reply stayed in segments, examples and the report. The late pass replaces a word of under 12 letters only after
`:`, `/` or `=`, or in single quotes or brackets, because elsewhere it may be a column or a key's prefix. It works on encoded bytes, so it did not see that the word was a whole value.
`EncodedWords` now recognizes a RESP bulk string, a SQL value and a JSON member's value. Replacing every delimited word would also rewrite column names when a password is `password`.

## An acceptance that hid a proof

`POST /tally/7` with `views 1` lost an increment of `tally:views:7`, and the anomaly was accepted. The same endpoint then lost 1,000 of `tally:credits:7`, with a proof, and stayed `benign`.
A word that the request supplies becomes a wildcard, so both outcomes had the key `tally:*:*`. A hash field behaved alike.

| Option | Objection |
|---|---|
| Keep such words in the key | Each user name would be a new question |
| No acceptance of an anomaly covers a proof | The owner is asked again about the very data that was accepted |
| **Chosen:** a proof changes the shape only if a word became a wildcard | Two outcomes that both have a proof, or both lack one, still share a decision |

## Smaller faults that remain

- During a rolling upgrade, `decide` on a report says that it "has no reproduced outcome to decide", and not that the upgrade is unfinished.
- Under old controllers, an anomaly's reason reads "Is that a bug?. To decide it".
- `occurrence_count` rose by one without traffic when a restart replayed a witness. It missed the four races of the seconds before two nodes were killed.

## Slicing, shared signatures and credits

A second tester, also a model that had written none of the code, checked `740b2762` on real processes and repeated wrong answers on the code before slicing.
Its 29 model-labelled flows are `cases/verdicts/cases_sliced.py` and `cases_sharedcode.py`. Most cross six or seven Spring Boot services on Redis. Each ran once, with four racing pairs.

| Scenario | Result | Before slicing |
|---|---|---|
| A callee says "already exists" only in a response header, and the caller charges otherwise | **`refuted`.** Fixed | Reported |
| The same in a request header of the slice's outgoing call | **`refuted`.** Fixed | Reported |
| A sibling refuses duplicates by a stored document, with a lost update behind it | **Reported**, although the balance is a serial order's. Fixed: see [slicing](slicing.md) | An anomaly on the guard, and no report |
| A later `INCR` admits one request, and the other gets `200 {"ok":false}` | **Reported** as an oversell, also in one service. Fixed | The same |
| A copy of another service's `INCR` result, written in reverse order | **`refuted`.** The stub repeats its recorded numbers, so the reversed serial order equals the harm | The same |
| Appends of a counter's results in reverse order; equal writes that differ past a threshold | **`refuted`** | The same |
| A lost debit, an ignored compare-and-set, and three duplicate charges behind a fill | Reproduced | Not run |
| A check far from its limit; parallel trimmed lists | `inconclusive` | Not run |
| Ten flows with a far lock, gate, ignored refusal or repair | No report | Not run |
| Two of eight callers of one flag charge twice, after their shared signature was refuted | Reported | Not run in this form |
| Three collectors killed and restarted in turn, during 400,000 events from an agent of `3e4ec1ee` and a current one. Once with collectors of each version | Emitted, acknowledged and analyzed events equaled the client's count. No window was incomplete, and all 16 planted races were reported each time | |
| 102,942 generated entries through the old and the new `Redactor`, of which 75,517 were changed | Equal output | |
| Three exports, their reports, and webhooks by owner from an included CRLF file, with one failing receiver | No original user id. Each team got its own reports | |
| `catalog import` with CRLF, UTF-16, anchors, Secrets and five bad inputs | As documented | |

Both header faults had one cause. The key looked like a cache fill, so one entry ran alone, and its outputs were compared without headers. With a flag that is no fill, production's order ran first and proved the race.

The document guard also looks like a cache fill. Its stub admits the duplicate in the serial references, which then debit twice. The flow does race, since another interleaving debits twice,
but the report's serial outcome cannot occur. A recording with two misses cannot tell a guard from a cache. A fix would run each omitted fill once with a hit before a proof counts.

Not tested: SQL, brokers and consumers in a slice, overload and sampling, and secrets that a sandbox computes.

## Previews, reactive services, MongoDB and the narrowed proofs

A third tester, also a model that had written none of the code, checked `a983fc61` on real processes: three collectors, one worker, Redis and a MongoDB replica set of one member.
Its 85 model-labelled flows are not in the repository. Each ran once, in one service, with two racing pairs, at a load average of 40 to 200 on 32 cores.

| Flows | `confirmed` | `anomaly` | `inconclusive` | `refuted` | No finding |
|---|---|---|---|---|---|
| 17 races on Reactor: sinks, `create`, `cache`, `share`, `publishOn`, `timeout`, `retry` | 12 | 2 | 2 | 0 | 1 |
| 9 correct flows on Reactor: locks, queues, chained `cache` and futures | 0 | 0 | 0 | 6 | 3 |
| 6 races in coroutines | 6 | 0 | 0 | 0 | 0 |
| 4 correct flows in coroutines: `Mutex`, `Channel`, `StateFlow` | 0 | 0 | 0 | 3 | 1 |
| 21 races on MongoDB: nested fields, id types, write skew, an index that does not apply | 14 | 7 | 0 | 0 | 0 |
| 16 correct flows on MongoDB: `findAndModify`, versions, leases, transactions, a validator, partial, collated and multikey indexes | 0 | 0 | 0 | 16 | 0 |
| 4 lost counts on Redis: a stock, seats, a fee, a clamped debit | 4 | 0 | 0 | 0 | 0 |
| 5 tolerated races: two frequency caps, an average, a peak, a circuit breaker | **1** | 4 | 0 | 0 | 0 |
| 3 correct flows: a compensation, a permitted overdraft, a last write that wins | 0 | 1 | 0 | 2 | 0 |

The race without a finding runs in a worker that a `Sinks.Many` feeds, and `status` raised its alert. One of Reactor's anomalies is a read that two requests share through `cache`, which production's record
shows for only one of them. Both inconclusive races follow a `timeout` that expired in production and cancelled no recorded operation.

### Faults

Each fix was checked with the original reproduction.

| Fault | After the fix |
|---|---|
| MongoDB values that only an `_id`, a collection or a nested filter names were [in clear](bugs/mongodb-id-names.md) in the collectors' segments | Replaced or omitted |
| `replay` cleared a wrong fix that [continues after a timed wait](bugs/timed-wait-around-polling.md) for its lock, on Reactor and in Kotlin | `inconclusive`. A fix that refuses the request is cleared |
| A frequency cap with a trimmed log of impressions was reported, because the log counted as a record that the number limits | An anomaly. The stock and the seats are still reported |
| A preview's web page answered 500, and `show` exited with 3. Only its JSON could be read | Both render |
| A preview whose worker died, and whose service was then fixed, was posted and stayed `confirmed` | `inconclusive` and not posted. With the old build restored, it was proven and posted once |

These remain, and are in [the known bugs](bug-status.md). Each was measured once.

| Work of one request | Bare | With the agent |
|---|---|---|
| Heap after it launches 300,000 coroutines that stay suspended | 105 MiB | 142 MiB |
| The same with 600,000, under `-Xmx256m` | 198 MiB | No answer within 20 s, twice. No `OutOfMemoryError` was logged |
| Heap after it stores 200,000 cached `Mono`s | 55 MiB | 82 MiB |
| Process CPU for `flatMap` over 1,000,000 items | 0.94 s | 4.1 s |
| Process CPU for `groupBy`, `publishOn` and `window` over 120,000 items | 0.06 s | 1.9 s |

### Checks that passed

| Check | Result |
|---|---|
| During a preview, `kill -9` of the worker, of the leader, and of all nodes | One report under the preview's id, and one post, each time |
| During a preview, `acceptable` and `delete` | The decision held for the final proof, and the deleted report did not return. Neither was posted |
| A preview's list entry, API routes and web page | No word of the request's body. `outcome_key` has the hash field, here a person's name, which the final report also keeps |
| MongoDB secrets in `$in`, a regular expression, `distinct`, a dotted `$set`, binary data, `$push`, `$replaceRoot` and an aliasing projection | Replaced or omitted |
| Three other wrong fixes on MongoDB, and one on Reactor | One reproduced and three `inconclusive`. Two atomic fixes were cleared, and so was an in-process lock in a service of one instance |
| 11 raw HTTP exchanges with Reactor Netty, such as pipelining, a bad chunk and a 3 MB body | Equal to the bare service's, apart from the context header in the response to a request that sent one |
| A data directory of `3e4ec1ee` with three reports and a refutation | All fields equal, and no repeated post. Two bundles of that release and a new export reproduced |

Not tested: races across reactive services, Spring Cloud Gateway, Undertow, Spring Data MongoDB, a failover of the replica set, and whether a trace has another request's work where no verdict shows it.

## Deep checkouts, decisions and old data

A fourth tester, also a model that had written none of the product, [listed the promises](promise-list.md) and extended the fault test with `--depth`, `--decisions` and `--scenario zone_outages`.
Without those options, the workload, limits and random draws are as before. Every run below had 9 cores of a 32-core virtual machine, which other work shared unless stated, and ran once.

### Design

| Question | Choice | Rejected |
|---|---|---|
| Where do the checkouts come from? | One small service that runs as 15 to 40 processes behind the recording proxy | The fleet: it has its own cluster and audit, and its races have no key of their own by which to follow their batches |
| How does the checker know that a trace arrived whole? | Each service increments a counter, which counts as an access of the conflict. All rules on late and missing accesses then apply unchanged | A second index of trace ids |
| How is a decision checked? | Each outcome is a register with one sequential writer and unique values, so a stale read is found without a search | Comparing only the final state, which misses a deposed leader's answers |

The first version gave every service a session, cache or log. Each race has an endpoint of its own, so that made 160 harmless signatures in 100 s, and two slots left 659 probes pending (load average 78 to 315, 120 s of settling).
Both deep bundles also differed from the events sent, because minimization had replaced the words that the service stored. The workload was then changed: three services have such a key, their values are numbers, and a worker has four slots.
The rules stayed, and nothing was changed after that run.

### Can the new checks fail?

`PromiseCheckerTest` breaks each new rule in a history. A build with five mutations also ran on real processes:

| Mutation | Violations |
|---|---|
| One decision in ten is acknowledged and not stored, and the reader's token may decide | 84 of `decisions_persist`, 15 of `decisions_need_the_admin_token` |
| `acceptable` is ignored, and some undecided anomalies count as bugs | 91 of `anomalies_follow_decisions`, 7 of `only_proven_races_are_reported`, 6 of `only_reports_are_posted` |
| The webhook omits some reports | 5 of `reports_are_posted` |
| A candidate forgets its missing evidence, while a sibling of the racing services is disconnected | All 8 incomplete checkout conflicts got a verdict |

A first run of the last mutation disconnected an emitter outside the checkout, and so showed nothing about checkouts.

### Two earlier failures

Their logs no longer exist. Both were repeated at `0c45539a`, while the load average rose from 7 to 95.

| Run | Earlier | Repeated |
|---|---|---|
| `--scenario slow_zone --seconds 60 --collectors 6 --seed 2` | 9 violations at a load of 120 to 165 | None. All 20 races were reported, the slowest after 20 s |
| `--seconds 240 --overlap 3 --seed 901` | 6 violations at about 90 | None, with 18 faults and the same last one. The slowest report took 42 s |

A pass does not explain a failure. The saturated `zone_outages` run below had the same symptoms, and its logs show why: a restarted JVM took 55 s to listen, and rebuilds took 60 to 102 s.
That the two earlier runs failed for this reason is an inference.

### Before the last changes

| Commit | Run | Load average | Result |
|---|---|---|---|
| Shortly before `347b3757` | `zone_outages`, depth 15, decisions | 110 to 247 | **369 violations.** 331 batches had one copy 40 s after a zone lost its disks, its nodes were not ready in two minutes, and 37 results took up to 452 s. No batch or decision was lost, and no report was false |
| `347b3757` | Seed 11, 6 random faults, depth 15, decisions | 41 to 91 | No violation. 8 of 8 deep races were reported, the slowest after 32 s |
| `347b3757` | `upgrade` from `3e4ec1ee`, depth 15, decisions | 22 to 126 | No violation. 7 of 7, the slowest after 259 s |
| `7989c776` | Seed 21, 8 random faults, depth 40, decisions | 18 to 131 | **92 violations.** None of 15 timely deep races was reported. The other 77 were probes and anomalies that were late or still pending |
| `7989c776` | Depth 40 without a node fault | 93 to 134 | **1 violation:** the only deep race was `inconclusive` |
| `59ab3035`, before its rebase | The same, with the fix below | 77 to 149 | No violation. It was reported after 42 s |
| `7989c776` | `controllers`, seed 708, decisions | 24 to 184 | Stopped during its last procedure to free the machine, without a result |

| Fault of the product | Cause | State |
|---|---|---|
| At depth 40, every lost update ended `inconclusive` | A service called two callees from one line with equal requests. The sandbox took the second call for a spin on the first, and no schedule switched between the read and the write. The tester's guess, a miscount of parallel steps, was wrong | Fixed in `59ab3035` |
| After a stop of 6 to 14 minutes without running emitters, 31, 46 and 24 findings of the three old data directories were `incomplete` | The seals jumped to the present, and the windows were evicted before the rebuilt shards had offered their witnesses | Fixed in `339e2e0c` |
| A correct checkout that spins on `SETNX` ended `inconclusive`, "A run did not end within 2000 steps", for the first pair of two runs | Unknown. Later pairs were refuted | Open |
| While any emitter was late, harmless replays of a checkout were `inconclusive` | Its `LPUSH` to a capped log counts as a message that the late emitter may have consumed | Open |

### After the last changes

[The guarantees](../docs/guarantees.md#results) have the results. `f067531d` differs from `9ff9a0bb` by one change to the oracle, which landed after the first two runs had started.
The three data directories opened together, on the cores of the depth-40 run while that was catching up. Each old build had run `bin/fleet verify` until four reports existed. Its worker was then killed, so that replays stayed queued, and one report was suppressed.

| Violation in `zone_outages` | Evidence |
|---|---|
| A report was posted under two delivery ids | The new leader posted it 3 s after the old one was paused, and the second post came as that one resumed, with the suffix `-1`. Probably the old leader had chosen the report before its pause, and read the count of its announcements afterwards. Open |
| A zone with empty disks was not ready in two minutes | Its two collectors took about 30 and 45 s to listen, and a rebuild took 43 s, on cores without idle time |
| Four anomalies took over five minutes | At depth 40 too, lost view counts waited while reports passed them. Both writers store the same value, so probably they are in the tier of [likely harmless jobs](../docs/operations.md#replay-order). Open |

Not checked: all that the [list](promise-list.md) marks so; decisions across a restore or an upgrade; `slow_zone` and `controllers` with checkouts; and the remaining scenarios on the final build.
