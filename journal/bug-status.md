# The state of every known bug

The table has the bugs that were known at `16e159c7`, and all that were found in it or in its fixes afterwards. Every tester and reviewer is a model.
**The ids are this table's own.** Files in [`bugs/`](bugs) and the rows of [an earlier list](remaining-rows.md) use some of the same ids for other bugs.

| State | Meaning | Rows |
|---|---|---|
| Fixed | The named test guards the fix | 298 |
| Open | The named test or case is expected to fail, and a named command has shown the bug. A bug that is partly fixed is open, with what remains | 236 |
| No possible fix | A journal entry shows that | 3 |
| Scope | A [limit](../docs/limits.md) that breaks no promise | 11 |

82 open rows have no failing test, case or command: those whose test is "None", T6, whose tests pass, and W1 and W5, whose commands have not run. 26 of them are W rows: gaps in the checks, and single failures that did not recur. Some rows are duplicates, and the README's [known issues](../README.md#known-issues) merge them.

| Ids | Origin |
|---|---|
| L, F, C, M, H, S | Known before: lost data, false reports, wrong clearances, missed races, harm to a service, and leaks |
| X, T, U, N, W | Known before: collapses, late reports, undecided races, wrong counts, and weakened tests or unexplained failures |
| An area and a number | A tester's find |
| review | A review of the design, by reading |
| check | A tester's find in the fixes |
| variations | Shown by the corpus's variations |
| audit | An audit of the oracle's rules |
| fixes | Found while fixing, mostly by reading: narrower forms of a fixed bug, and costs of its fix |

A name with a slash is a group of [`cases/run-groups`](../cases/README.md), and a name in parentheses after a test is its `@KnownBug` mark.
The harness of leader-1 and leader-2 is not in the repository, so only their unit tests can be run. The peak needs many machines, and the ui finds were made in a browser without a script.
The flows of incidents-4 and incidents-5 were kept back as unseen checks.

## Bugs

| Id | Bug | State | Test or case | Journal, and what remains |
|---|---|---|---|---|
| L1 | Without `--zone`, a zone's loss can lose acknowledged batches | Open | `ZoneTest` (`undeclared-zones`) |  |
| L2 | A second disk is lost before the first one's batches are copied again | Scope | None | The promise covers one collector or one zone |
| L3 | Both copies of a batch are unreachable for over an hour, so its races get no verdict | Open | `StoredDataTest` (`long-absence`) |  |
| L4 | A restore of all controllers, or `nodes recover --accept-data-loss`, loses later decisions and findings | Scope | None | The operator chooses that loss |
| L5 | A fast-growing log is scrubbed only in part, and Raft files only through the page cache | Open | None | The simulation could not show it: its collectors took only 5 MB/s |
| L6 | A killed emitter's unacknowledged events are lost | Scope | `bin/fault-test --faults kill_emitter` checks that the loss is declared | Only acknowledged events are promised |
| L7 | On saturated CPUs, restarts make the fleet sample or drop events | Scope | None | The gaps are declared, as promised for overload |
| F1 | Correct code is reported if a caller above the slice stores the loser's status | Fixed | `SlicedCheckoutIT.safeguardOutsideTheSlicePreventsAReport`, `sliced/deep-stored-status` | [stubs-decide-a-proof](bugs/stubs-decide-a-proof.md) |
| F2 | Correct code is reported if the loser's stored status is a number or inside a document | Open | `RefusalByBranchTest` (`returned-status`) | [status-without-a-branch](bugs/status-without-a-branch.md). Fixed for a negative quantity, a computed status and a stored row count. Remains for a double use whose status is what a store returned, and the checker still accepts such a claim |
| F3 | A correct deep checkout is reported if acceptance and refusal differ only in a decimal or a hexadecimal code | Fixed | `SlicedCheckoutIT.safeguardOutsideTheSlicePreventsAReport` | [stubs-decide-a-proof](bugs/stubs-decide-a-proof.md). These two forms have no case of their own |
| F4 | A correct flow is reported if a sibling's duplicate check looks like a cache | Fixed | `SlicedCheckoutIT.safeguardOutsideTheSlicePreventsAReport` | [stubs-decide-a-proof](bugs/stubs-decide-a-proof.md) |
| F5 | Ordered requests are reported behind a hop that drops the context | Open | `LostLinkTest` (`translating-get-hop`) | [hop-translates-ids](bugs/hop-translates-ids.md). Fixed without a common id (`finds/slices/hop-anonymous`). Remains for a `GET`, and a request that outlasts the call |
| F6 | An oversell is reported if a hop hides a refusal that no recording shows | Open | `open/slices/hop-backorder` | [caller-that-cannot-run](bugs/caller-that-cannot-run.md). Also behind a hop that wraps the reply in one JSON field |
| F7 | Races that their owner accepts, such as a soft budget or quota, are reported | No possible fix | `AcceptedRaceTest` | [accepted-races](accepted-races.md) |
| F8 | A correct saturating counter is reported as an oversell | Fixed | `ToleratedRaceTest.guardedDecrementThatIgnoresItsRowCountIsAnAnomaly` | [saturating-counter](bugs/saturating-counter.md). It was already an anomaly in the model, so the test has never failed |
| F9 | A `business` key whose last write rightly wins is reported | No possible fix | `AcceptedRaceTest` | [accepted-races](accepted-races.md) |
| F10 | Blind sets 7 and 8 had false reports at the first try | Open | None | Those flows were then used for fixes, and no unseen set has run since |
| F11 | Under `reporting: likely`, or after the decision `bug`, a `predicted` race is reported despite a safeguard outside the sandbox | Open | `corpus/verify --set 7` and `--set 8`, with `reporting: likely` | |
| F12 | Windows do not wait for an emitter that never connected or was wrongly retired | Open | `EmitterLifecycleTest` (`P5`) | |
| F13 | With two collectors stopped, replays lack their readers, so a repaired race is reported | Fixed | `WitnessLookupTest`, `ReplacedCollectorTest` | [absent-readers](bugs/absent-readers.md) |
| F14 | A refund through an instrumented callee is sought in only 512 batches | Open | None | [refund-in-a-gap](bugs/refund-in-a-gap.md). Fixed for an instrumented callee (`OffsettingCallTest`, `WitnessLookupTest`). A `3e4ec1ee` agent's calls remain. The simulation has no such agent |
| F15 | An unrecorded value that switches a safeguard on is only sampled | Open | As F11 | [W12](bugs/W12.md). By default it is only an anomaly ([unrecorded-input](bugs/unrecorded-input.md), `alarms/unrecorded-input`) |
| F16 | Midnight between two runs on a database's clock looks like a difference | Open | `NoiseMaskTest` (`midnight`) | |
| F17 | A replay can reverse two writes that an outside relay ordered | Open | None | Did not recur on one machine |
| F18 | A value that a process caches at its start is not masked as noise | Open | None | Did not recur in one run |
| F19 | A leader that resumes after a pause posts a report again under another delivery id | Fixed | `AnnouncementsTest` | [one-flag-for-all-receivers](bugs/one-flag-for-all-receivers.md) |
| C1 | A race or a wrong fix is cleared if its threshold is in SQL, a script or a library | Open | `open/argument-milestone` | [milestone-in-a-statement](bugs/milestone-in-a-statement.md). Fixed for a number in a statement or script (`ThresholdSearchIT`) |
| C2 | A slice clears a race with a deciding counter as a stub | Open | `SliceSearchTest` (`stubbed-counter`) | Fixed if production showed an anomaly on a coupled key, or the counter's callee answered the requests differently (`SliceSearchTest`, `InertKeysTest`, [slice-clears-what-it-omits](bugs/slice-clears-what-it-omits.md)) |
| C3 | Clock uncertainty lets a harmless occurrence refute a race | Open | `OutsideOrderTest` (`uncertain-reply`) | [uncertain-overlap](bugs/uncertain-overlap.md). Fixed for a request's start (`OutsideOrderTest`). A stub's reply remains |
| C4 | Behind a backlog, a race that only a new caller makes harmful is `shed` | Open | `bin/scale`, as M3 | Its signature is now `incomplete` instead of `refuted` (`UntestedClassTest`, [refuted-with-untested-classes](bugs/refuted-with-untested-classes.md)). The race is still not replayed |
| C5 | A race is `refuted` if it needs a schedule that the search omits | Open | `ScheduleSearchTest` (`increment-orders`) | [further-actors](bugs/further-actors.md). The bound on schedules of three actors has no test |
| C6 | A wrong fix is `fixed` if library code tests the Redis value that turns it off | Open | `open/hash-setting` | [kill-switch](bugs/kill-switch.md). Fixed for a lookup in a list (`DecidingValuesTest`) |
| C7 | A wrong fix is `fixed` if its lock's name is a digest of a per-instance setting | Fixed | `IncompleteFixIT` | [keys-of-an-instance](bugs/keys-of-an-instance.md) |
| C8 | Reversed `POST` calls to a third party are `refuted` if they carry a computed value | Fixed | `ReversedReplacementTest` | [reversed-calls](bugs/reversed-calls.md) |
| C9 | A race with a webhook is `refuted` if no id shows the webhook's cause | Open | `OutsideCausesTest` (`webhook-on-existing-record`) | [expected-order](bugs/expected-order.md). Fixed for an allocated id, and for a record that does not exist yet (`IssueOrderIT`) |
| C10 | A race whose read and write are separate requests behind a hop that drops the context is `refuted` | Open | `open/translating-hop` |  |
| C11 | A candidate is judged without a silent second consumer, or a branch that has left the log | Open | `WaitingAssemblyTest` (`second-group`) | |
| C12 | A decision also covers keys and fields that differ in a word of the request | Open | `ProofsTest` (`word-as-only-id`) | [word-id-in-a-decision](bugs/word-id-in-a-decision.md). Fixed for keys with another id (`ProofsTest`) |
| C13 | A long workflow, or one whose requests share only a login, is not joined | Open | `WorkflowsTest` (`long-workflow`) | [W16](bugs/W16.md) |
| C14 | A handler's work after its response counts as before its caller's next step | Open | `UnfinishedWorkTest` (`work-after-foreign-response`) | [W22](bugs/W22.md) |
| C15 | At the first try, 2 of 47 blind bugs and 2 of 38 races of public applications were `refuted` | Open | None | The first two are anomalies now, and no unseen set has run since |
| M1 | An access that a slow request holds back misses its partner in a small heap | Open | `ArrivalOrderTest` (`small-heap`) |  |
| M2 | One occurrence by a second caller may never be sampled | Open | None | [misses-7](bugs/misses-7.md) |
| M3 | At full size, harmless conflicts fill the sandboxes, and classes expire without a replay | Open | `bin/scale` | [Reduced](harmless-backlog.md) |
| M4 | A race that changes no value waits for a resample if only one pair of callers does harm | Open | `SharedCodeTest` (`sampled-caller-pairs`) |  |
| M5 | Frequent races on over 16 suppressed keys hide a race on another key | Open | `RareKeyTest` (`suppressed-keys`) | |
| M6 | A race across a Redis failover or slot migration is missed | Open | `ServerIdentityTest` (`redis-failover`) |  |
| M7 | MongoDB races are missed across two routers, or across a change of members | Open | `MongoEndpointTest` (`changed-members`) | Two routers have no test |
| M8 | Accesses over 60 s apart do not conflict, and one over 105 s late gets no verdict | Scope | None | The promises hold within the horizon |
| M9 | A query with only a range does not conflict with another request's update of a row that it did not return | Open | `SqlClassifierTest` (`range-query`) | [W1](bugs/W1.md). It does conflict with an insert, which this row had denied |
| M10 | Two equal increments at one site have no finding, although the code decides between them | Open | `CheckedIncrementTest` (`equal-increments`) |  |
| M11 | Appends to two lists in opposite orders are undecided or have no finding | Open | `open/no-finding` | |
| M12 | Reversed webhooks, and reversed calls without a shared key, have no finding | Open | `open/reversed-calls` | Reversed webhooks have no case |
| M13 | A race has no finding if only one request redacts a part of its key | Open | `RedactorTest` (`partly-redacted-key`) |  |
| M14 | A race has no finding if its key comes from a gRPC `Any` without a descriptor | Open | `open/unloaded-any` | |
| M15 | Races between a 0.1.0 agent and a newer one are missed | Open | `open/first-release` | |
| M16 | Races between two agent releases are missed with MySQL's driver on a MariaDB without a binary log | Open | `open/mixed-mariadb` | |
| M17 | Work on a batch of messages is attributed to the wrong message, and a rare caller to another site | Open | `KafkaRecordingTest` (`batch-delivery`) | The rare caller has no test |
| M18 | A reactive worker runs values from a list or map for the wrong request | Open | None | |
| M19 | Races between the stages of one `Flux` are missed | Open | None | |
| M20 | A service counts as watched although a process without the agent writes its data | Open | None | |
| M21 | RabbitMQ's `ByteBuffer` publish, a dead letter's origin and some Redis scripts' keys are neither recorded nor counted | Open | `ScriptCacheTest` (`unsent-script`) | RabbitMQ's two forms have no test |
| M22 | Races in libraries without a hook are missed, and an XA rollback may be recorded as a commit | Open | None | The libraries are a limit of scope. The XA outcome is open |
| M23 | Causes in one method share a report, so one is not named | Open | `shared-lookup` of the fleet | |
| M24 | At ten times the capacity only frequent races are reported, and beyond about 14 times none | Scope | `bin/fault-test --scenario overload` passes at ten times | The sampling is declared, as promised for overload |
| H1 | Behind a paused pooler, a new JDBC connection waits for the agent's queries | Fixed | `SafetyIT`, `CatalogLoginTest` | [login-probe-failover](bugs/login-probe-failover.md) |
| H2 | After a password rotation, each process makes one failed login | Open | `open/rotation-failed-login` |  |
| H3 | In-memory `flatMap` and `zip` take 4 to 7 times their bare CPU time | Open | `bin/bench operators` |  |
| H4 | Redaction of messages, and the agent's backlog, run on the service's threads | Open | None | [clients-3](bugs/clients-3.md) |
| H5 | The agent misses both CPU targets | Open | The overhead benchmark of `docs/agent.md` | |
| H6 | A bounded queue with millions of elements, or a chain of 10,000 stages, costs many times its bare CPU time | Open | None | |
| H7 | 150,000 parked virtual threads take 100 MiB more heap | Open | `open/virtual-threads` | |
| H8 | Reactive contexts can exceed the memory budget | Open | None | |
| H9 | Work after the shutdown hooks is not started, and an exit waits up to 3 s | Open | None | |
| S1 | A secret without a known shape is recorded where no name shows | Open | `KeyNamesTest` (`unnamed-secret`) | Only the late proto2 extension is fixed ([grpc-values-without-names](bugs/grpc-values-without-names.md)) |
| S2 | A short secret that only the response names stays in earlier commands | Open | `EventScrubberTest` (`short-secret`) | Fixed for 4 or 5 digits (`UnnamedTokenIT`, [late-secrets-in-encodings](bugs/late-secrets-in-encodings.md)). Remains for 3 digits and under 6 letters |
| S3 | Reports, bundles and examples keep words that were not minimized | Open | None | |
| S4 | With credentials, a TLS setting that the service applies after its first socket is ignored | Open | `open/late-tls-settings` | [host-16](bugs/host-16.md) |
| S5 | A secret that is built into an image is recognized only by its name or shape | Open | None | |
| S6 | Without `--credentials`, a node trusts every local user | Scope | None | Authentication is promised only with credentials |
| S7 | On Kubernetes, sandbox workers need a `privileged` namespace | Scope | None | A stated requirement. That no kubelet has run them is W16 |
| X1 | The peak is not sustained once collectors are slow | Open | `bin/scale` | X3 is fixed, but no full-size run has confirmed the effect |
| X2 | At 26,300 checkouts/s, one collector's loss collapsed ingestion | Open | `bin/scale` | Not rerun at that load |
| X3 | One collector's slow analysis withholds the credits of all | Fixed | `AnalysisCostTest`, `AnalysisLagTest` | [slow-analysis-withheld-credits](bugs/slow-analysis-withheld-credits.md) |
| X4 | After a zone's loss, the replay of the log takes minutes | Fixed | `BackfillTest` | [map-change-replayed-the-whole-log](bugs/map-change-replayed-the-whole-log.md) |
| X5 | Deferred classes have no bound while windows are incomplete | Fixed | `WitnessBudgetTest`, `RetentionTest`, `BacklogTest` | [unbounded-log-pins](bugs/unbounded-log-pins.md) |
| X6 | Each collector analyzes on one thread | Open | `AnalysisCostTest` (`one-slow-analysis`), as fixes-12 |  |
| X7 | A vanished host with unknown key patterns blocks all reports | Open | `EmitterLifecycleTest` (`P4`) | |
| X8 | A lost zone stops detection until its emitters are retired | Open | `ZoneTest` (`unretired-zone`) |  |
| X9 | On saturated CPUs, nodes take over two minutes to be ready, and `status` stalls | Open | `open/saturated-cpus` | |
| X10 | With one of three controllers down and a second restarted, there is no leader | Open | `RecoveryGateTest` (`restart-beside-absent-voter`) | Without that wait, a restart on an old disk loses entries (`RaftNodeTest.overrideElectsTheStaleMajorityAndLosesHalfOfTheEntries`) |
| X11 | Analysis waits for a failed link if no third collector reaches both ends | Open | `ScenarioTest` (`unrelayed-link`) | The test has two collectors. Four in a chain completed their races within 40 s in the simulation |
| X12 | A rolling upgrade from 0.1.0 stalls | Open | `open/first-release` | |
| X13 | At 5 million events/s, `status` timed out after the leader's loss, and a healthy collector was ejected | Open | None | Its likely causes are removed ([status-silent-on-stalled-windows](bugs/status-silent-on-stalled-windows.md)). Not rerun at that rate |
| X14 | A collector with a starved CPU passes probation and is ejected again | Fixed | `AnalysisCostTest` | [starved-collector-stayed](bugs/starved-collector-stayed.md) |
| X15 | On disks of 128 KiB/s, sampled events are declared late and a backlog outlasts the load | Open | None | |
| X16 | A class archive can crash a sandboxed JVM that is newer than the worker's | Open | None | Not rerun |
| T1 | With saturated sandboxes, an anomaly waits over ten minutes | Open | `bin/fault-test --depth 40 --seconds 150 --overlap 2 --seed 21 --decisions` | |
| T2 | A burst of over 100 bugs takes over five minutes | Open | `open/burst` | [Reduced](bugs/cold-sandboxes-in-a-burst.md) |
| T3 | On saturated CPUs with faults, reports take over ten minutes | Open | `open/saturated-cpus` | |
| T4 | Deep reports miss the target of 30 s | Open | `bin/fleet verify --depth 30` | 27 to 67 s with the validation. [deep-proof-speed](deep-proof-speed.md) |
| T5 | A new bug waits while all slots replay other anomalies | Open | `open/burst`, as T2 | [Reduced](bugs/deep-replays-ran-twice.md) |
| T6 | Two stopped collectors delay reports by two minutes | Open | `ReplacedCollectorTest`, `operator/drained-collectors` | [replaced-collector](bugs/replaced-collector-blocked-replays.md). Fixed unless they fail together, which has no case |
| T7 | A race between a hot key's busiest sites waits for their harmless classes | Open | `HotKeyBacklogTest` (`key-backlog`) | |
| T8 | Every map change reads the whole retained log | Fixed | `BackfillTest` | [map-change-replayed-the-whole-log](bugs/map-change-replayed-the-whole-log.md). Receipts are still read from the whole log |
| T9 | A lost write among 15 hops in three processes is sliced and reproduced, but stays an anomaly | Open | `bin/fleet verify --services 15 --depth 15 --processes 3 --flows stock/write-back` | |
| T10 | A replay takes minutes if its requests retry the `INSERT` of a lock row | Open | `open/row-lock` | |
| T11 | A race in a request that appends to a list without a consumer is queued 5 s later | Scope | None | Within the promised five minutes |
| T12 | Verdicts and `status` wait while the leader writes a snapshot | Open | None | [leader-state-and-snapshots](bugs/leader-state-and-snapshots.md). The signatures no longer block them (`StateDeterminismTest`). The reports still do |
| T13 | A preview cannot be exported, and needs another occurrence if its worker dies | Open | `ReportPreviewTest` (`unminimized-preview`) | [report-without-a-bundle](bugs/report-without-a-bundle.md). The job is now repeated on the new build. A preview still cannot be exported |
| T14 | After an upgrade from `3e4ec1ee`, 2 of 85 queued signatures stayed `pending` for five minutes | Open | None | |
| U1 | About half of all real races are only anomalies | Open | `open/undecided/`, `open/stale-answers` | |
| U2 | Four of the fleet's oversells end as anomalies | Open | `bin/fleet verify --rows 85` | |
| U3 | A race is only an anomaly if a caller above it fails in the sandbox | Open | `open/slices/missing-gateway` | [caller-that-cannot-run](bugs/caller-that-cannot-run.md). Also a lost write |
| U4 | An oversell by a consumer, or with `Retry-After` on a permanent refusal, is only an anomaly | Open | `open/oversell-report` | `Retry-After` has no failing test, and `ProofsTest` asserts its anomaly |
| U5 | A duplicate row without an amount, and three further flows, are only anomalies | Open | `open/webhook-report` | That is one of the flows |
| U6 | About one correct flow in five gets an anomaly | Open | `corpus/verify --set 6` | |
| U7 | A race stays an anomaly while its blind writes are always in flight together | Open | None; `WitnessGateTest` asserts that verdict |  |
| U8 | A real loss is `low` if no recorded reader acts on it | Scope | None | That is the definition of `low`, and the race is reported |
| U9 | A report is `low` if clients shard Redis and only a job on another server acts on the value | Open | `ExampleRenamingTest` (`sharded-reader`) | |
| U10 | Public applications gave 13 of 26 and 24 of 38 races at the first try | Open | None | |
| U11 | A `FOR UPDATE` subquery, a rare harm or too many steps end `inconclusive` | Open | `open/undecided/1`, `open/undecided/5` | |
| U12 | Two requests that use one number after `INCRBY 10` or `DECR` end `inconclusive` | Open | `open/current-arguments` | |
| U13 | A `predicted` SQL race is `inconclusive` if its writer is redeployed | Open | `open/replaced-writer` | |
| U14 | SQL races are `inconclusive` under a small `MAX_QUERIES_PER_HOUR` | Open | `open/small-quota` | |
| U15 | SQL races are `inconclusive` with table generators, `UNION`, `now()` or isolation levels by role | Open | `open/undecided/3`, for the roles | |
| U16 | A MongoDB race is `inconclusive` if it needs an unread field, a count or two upserts | Open | None; `unread` of `MongoReplayIT` asserts that verdict | |
| U17 | Work in an event loop, a gathering job or a periodic task is `inconclusive` | Open | `open/task-forms` | |
| U18 | A thread that peeks at a queue takes a worker's task | Open | `ConcurrencyIT` (`peeking-monitor`) | |
| U19 | A replay that reads a Redis value without a pre-image is `inconclusive` | Open | `RedisStoreTest` (`unrevealed-value`) | |
| U20 | A correct fix stays undecided if its refusal makes an unrecorded call | Open | `open/rerun-limit` | |
| U21 | A correct fix stays undecided if it adds a per-entity read in a script or SQL | Open | `AssumedAbsencesTest` (`scripted-read`) | |
| U22 | A correct deep flow is `inconclusive` if production refused both requests | Open | `bin/fleet verify --depth 30 --flows layered-unit/sibling-compensates` | |
| U23 | While an emitter is late, a checkout that appends to a capped log is `inconclusive` | Open | None | |
| U24 | A race is `inconclusive` if an unwatched hop connects its check and its write | Open | None | |
| U25 | A race is undecided after a Reactor `timeout`, or with a read shared through `cache` | Open | None | |
| U26 | A lock that fails only in production, or a JSON path with an index, is `inconclusive` | Open | `JsonFieldsTest` (`json-array-index`) | The lock has no test |
| U27 | A replay is `inconclusive` if a queue's name differs between instances | Open | None | |
| U28 | Some races of three requests are `inconclusive`, and only four consumer groups are replayed | Open | None | |
| U29 | No verdict with a spinning thread, a pinned certificate, a gRPC stream, a schema registry, Redis sidecars or 240 s of runs | Open | None | |
| U30 | An anomaly stays open if its repair job's sampled run lacks the key | Open | None | |
| U31 | If no prober sees an emitter die, races stay `incomplete` | Open | `EmitterLifecycleTest` (`P6`) | |
| U32 | After a failed call to a new address, a race is `incomplete` while any service is silent | Open | `open/third-party` | |
| U33 | A race is `incomplete` if a request takes two minutes, or its process withholds 2 MiB | Open | None | |
| U34 | A race is `incomplete` if a callee's event stream stays open | Open | `open/callee-stream` | |
| U35 | Past 50,000 live subscriptions or coroutines, operations leave gaps | Open | None | |
| U36 | A hot key's findings are `incomplete` past its limits on code paths, writers and classes | Open | `PruningLimitTest` (`code-path-limit`) |  |
| N1 | Occurrence counts are lost when the leader fails | Open | `OccurrenceDeduplicatorTest` (`unsaved-counts`) |  |
| N2 | Occurrence counts are too high after a total power loss or a restart | Open | `LateAndReplayedConflictTest` (`surplus-occurrences`) | [occurrence-counts](occurrence-counts.md) |
| N3 | A class that expires across a leader change is not counted as `shed` | Open | `BacklogTest` (`unsaved-counts`) |  |
| N4 | After a restore, `status` counts later events as `pending` | Open | `StoredDataTest` (`restored-counts`) | |
| N5 | Several SQL writes in one string lack update counts, and an unknown RabbitMQ commit counts as sent | Open | `ChannelAdviceTest` (`unconfirmed-commit`) | The SQL form has no test |
| W1 | The fault test's deep workload was lightened after a failure | Open | `bin/fault-test --depth 15 --dense` | The workload is back, and has not run. Its bundles should still differ from the events sent, because minimization replaces its words |
| W2 | Several tests and harnesses were cut without a review | Open | None | Reviewed in [test-review](test-review.md#changes-that-had-no-review-at-16e159c7). No test applies a printed declaration any more |
| W3 | The oracle's rule for stored statuses had no review, and the checker lacks it | Open | None | Reviewed in [test-review](test-review.md#changes-that-had-no-review-at-16e159c7). The checker still lacks the rule |
| W4 | The total power loss was removed from the test of occurrence counts | Fixed | `LateAndReplayedConflictTest` (`surplus-occurrences`) | The case is back, and expected to fail for N2 |
| W5 | The fleet's deep twins were loosened, and their earlier shape was not kept as a bug | Open | `bin/fleet verify --depth 15 --rows 93` | The shape is back as a bug, and has not run under Raceproof |
| W6 | Incident 6 accepts an anomaly where it required a report | Open | `open/oversell-report` | The expectation is back, and the group fails with an anomaly |
| W7 | Three harnesses' start-up timeouts were raised | Scope | None | Reviewed in [test-review](test-review.md#changes-that-had-no-review-at-16e159c7): they bound no result |
| W8 | The oracle's and the corpus's tests accept anomalies, or check only counts | Open | None | |
| W9 | Several tests decide or declare their race instead of needing a proof | Open | None | |
| W10 | An `open/` group passes on any verdict | Fixed | `cases/run-groups` prints `WORSE` | Most known outcomes come from this table, not from a run |
| W11 | The checker's exactness rule is wider than the oracle's, and they share an evaluator | Open | None | |
| W12 | No zone's loss cuts a planted race, and some timings and bounds are not varied | Open | None | |
| W13 | Tests skip without their environment, and many were never seen to fail | Open | None | |
| W14 | Four fixes have no test | Open | None | |
| W15 | Deep double charges, scrubbing, the hot row and most stores never ran under the fault test | Open | None | |
| W16 | The Dockerfile, a kubelet, hosted registries, JDK 25 and two cores never ran | Open | None | |
| W17 | Unexplained: a deep bug was once `refuted` on many machines | Open | None | |
| W18 | Unexplained: one false report in a burst before 0.1.0 | Open | None | Did not recur with its seed |
| W19 | Unexplained: a burst's reproduced bugs fell from 122 to 114 | Open | `bin/bench burst` | |
| W20 | Unexplained: the checker twice rejected a real lost update with 15 hops | Open | None | |
| W21 | Unexplained: a checkout that spins on `SETNX` was `inconclusive` at 2,000 steps | Open | None | |
| W22 | Cause inferred: `slow_zone` seed 2 and random seed 901 failed under load | Open | None | |
| W23 | On starved CPUs, `zone_outages` left 331 batches on one disk for 40 s | Open | `bin/fault-test --scenario zone_outages --collectors 6 --depth 15 --decisions` | |
| W24 | Cause inferred: conflicts lacked findings at the end of `controllers` runs | Open | `bin/fault-test --scenario controllers --seed 708` | |
| W25 | Unexplained: an hour's soak lacked 88 events and 11 conflicts | Open | `bin/bench ingest --no-kafka --seconds 3600` | |
| W26 | On an old build, probes lacked findings after a total power loss or a stale disk | Open | `bin/fault-test`, seeds 201, 202 and 208 | |
| W27 | Unexplained: two races were `inconclusive`, in `offline_upgrade` and on separate machines | Open | `bin/fault-test --scenario offline_upgrade --seed 704` | |
| W28 | Cause inferred: one race was `refuted` and one had no finding on an overloaded machine | Open | None | [cleared-under-load](bugs/cleared-under-load.md) |
| W29 | Unexplained: a PIN was once found in an export | Open | None | Did not recur with 300 PINs |
| W30 | Cause inferred: a public application's gateway once answered 500 under the agent | Open | None | [gateway-premature-close](bugs/gateway-premature-close.md) |
| W31 | Unexplained: throughput fell to a third at the end of one overload run | Open | None | |
| W32 | Unexplained: two benchmarks did not end, and a MongoDB index read was refused once | Open | None | |
| W33 | Unexplained: the agent's CPU cost rose between two builds | Open | None | |
| W34 | On the shallow fleet, fewer bugs were reported than by the release before | Open | `bin/fleet verify` | |
| W35 | Limits were added to the manual after failing runs | Open | None | Of those, F1 and F3 are fixed |
| W36 | Two promises were narrowed: for machines that are only cut off, and to named harms | Open | None | |
| W37 | The guarantees' results and two journal entries are out of date | Open | None | The two entries are corrected |
| peak-1 | At full size, the first candidates stall the leader and all detection | Fixed | `LeaderLoadTest`, `SlowLeaderTest`, `HeartbeatTimeoutTest` | [leader-collapse](bugs/leader-collapse.md) |
| peak-2 | `status` is silent or wrong while no window is decided | Fixed | `LeaderLoadTest` | [status-silent-on-stalled-windows](bugs/status-silent-on-stalled-windows.md) |
| peak-3 | Collectors are admitted several times at a start | Fixed | `LeaderLoadTest` | [collector-added-repeatedly](bugs/collector-added-repeatedly.md). The cause was read from the code |
| speedups-1 | A rerun clears a wrong fix that fails only on a cache miss | Fixed | `RerunIT`, `LazyLoadsTest`, `finds/slices/lazy-lock`, `finds/slices/cold-lock` | [lazy-load-cleared-a-wrong-fix](bugs/lazy-load-cleared-a-wrong-fix.md) |
| speedups-2 | A lost update that the next request repairs from a note in memory is reported | Fixed | `PossibleRepairTest`, `finds/slices/next-repair` | [unrecognized-recounts](bugs/unrecognized-recounts.md) |
| peak-4 | Emitters try a lost zone's collectors in turn, and are late for a minute | Fixed | `ZoneTest`, `CollectorRotationTest`, `SocketTransportTest` | [emitters-walked](bugs/emitters-walked-through-a-lost-zone.md) |
| peak-5 | A collector that died long ago blocks replays at the next failure | Fixed | `ReplacedCollectorTest` | [replaced-collector](bugs/replaced-collector-blocked-replays.md) |
| peak-6 | A replay that starts 32 processes can fail in a sort | Fixed | None | [sort-by-a-changing-key](bugs/sort-by-a-changing-key.md) |
| peak-7 | A leader with one core admits 10 candidates per second, and bugs wait minutes | Fixed | `LeaderLoadTest` | [leader-admitted-too-few](bugs/leader-admitted-too-few.md). At full size, each bug was accepted within 5 s |
| peak-8 | After a short stall, a saturated leader spends 90 s on TLS handshakes | Open | `bin/scale` | [handshake-storm](bugs/handshake-storm.md). Set-ups and handshakes are bounded (`ConnectionSetupTest`, `HandshakeQueueTest`). A stall at full size remains to be tried |
| peak-9 | A zone's loss and its return make the fleet sample on idle collectors | Fixed | `AnalysisLagTest`, `AnalysisCostTest` | [catch-up-taken-for-overload](bugs/catch-up-taken-for-overload.md). Reproduced in the simulation |
| peak-10 | On many machines, a real race's proof is not witnessed | Fixed | `WitnessGateTest`, `OperationOrderTest` | [shared-cache-miss-unwitnesses-a-proof](bugs/shared-cache-miss-unwitnesses-a-proof.md) |
| peak-11 | Requests in lockstep are undecided because of clock uncertainty | Fixed | `SlicedCheckoutIT` | [lockstep-requests-wait-for-each-other](bugs/lockstep-requests-wait-for-each-other.md) |
| peak-12 | A validation starts every process three times | Fixed | `DivergentRepliesTest` | [validation-restarts-every-process](bugs/validation-restarts-every-process.md) |
| peak-13 | An omitted `EXPIRE` vetoes a real double use | Fixed | `AcceptanceTest` | [omitted-expire-looks-unacknowledged](bugs/omitted-expire-looks-unacknowledged.md) |
| peak-14 | Among 400 services, a double charge is vetoed for over 512 readers | Fixed | `CollectorReadersTest` | [counter-has-a-reader-per-caller](bugs/counter-has-a-reader-per-caller.md) |
| peak-15 | The leader's one thread for later calls and writes is saturated at 1,700 checkouts/s | Open | `bin/scale` | [Reduced](peak.md#double-charges-at-size). At full size, no refund was unknown before a zone's loss |
| peak-16 | Further classes of a reported flow get full proofs, so 32 new deep bugs saturate 96 sandbox cores | Open | `bin/scale` | [The fifth peak](peak.md#the-fifth-peak) |
| peak-17 | A slow collector is readmitted while it is still slow | Open | `bin/scale` | [The fifth peak](peak.md#the-fifth-peak). Windows waited for up to 32 s |
| peak-18 | A deep race whose requests overlap by less than their clocks' uncertainty is `inconclusive` | Open | `bin/scale` | [Where the time goes](where-time-goes.md#the-fifth-peak) |
| check-18 | Under load, `AgentLifecycleIT` missed an exiting process's last command | Fixed | `AgentLifecycleIT` | [exit-without-a-last-seal](bugs/exit-without-a-last-seal.md). The test was wrong. The cause of that run is inferred |
| check-19 | `ImageReplayIT` expected `fixed` although a late proof had pinned the running old image | Fixed | `ImageReplayIT` | [late-proof-pins-the-old-image](bugs/late-proof-pins-the-old-image.md). The test was wrong |
| leader-1 | peak-1 on one machine | Fixed | `LeaderLoadTest`, `SlowLeaderTest`, `HeartbeatTimeoutTest` | [leader-collapse](bugs/leader-collapse.md) |
| leader-2 | No alert while slow replies stop all windows | Fixed | `LeaderLoadTest` | [status-silent-on-stalled-windows](bugs/status-silent-on-stalled-windows.md) |
| limits-1 | A hot row with 200 callers stops ingestion | Fixed | `HotRowTest`, `limits/hot-row` | [hot-row-callers](bugs/hot-row-callers.md) |
| limits-2 | Waiting witnesses exhaust a collector's heap | Fixed | `WitnessBudgetTest`, `RetentionTest`, `limits/many-callers` | [unbounded-log-pins](bugs/unbounded-log-pins.md) |
| limits-3 | Queued candidates fill a shared disk | Fixed | `UntestedClassTest`, `WaitingAssemblyTest`, `finds/limits/shared-disk` | [candidates-fill-the-disk](bugs/candidates-fill-the-disk.md) |
| clients-1 | A table lock stalls every request behind PgBouncer | Fixed | `SafetyIT`, `ConstraintMonitorIT`, `finds/clients/pooler-table-lock`, `finds/clients/connection-limit-table-lock` | [catalog-lock-wait](bugs/catalog-lock-wait.md) |
| clients-2 | A token that a watched callee names stays in clear | Fixed | `UnnamedTokenIT`, `finds/clients/callee-token` | [names-in-a-callees-bodies](bugs/names-in-a-callees-bodies.md) |
| clients-3 | Secrets leak if the body that names them is dropped or cut off | Fixed | `UnnamedTokenIT`, `FailClosedTest`, `finds/clients/dropped-body`, `finds/clients/unsent-body` | [names-in-unread-bodies](bugs/names-in-unread-bodies.md) |
| clients-4 | An encoded or long token that only the response names leaks | Fixed | `UnnamedTokenIT`, `RecordedValuesTest`, `finds/clients/encoded-token` | [late-secrets-in-encodings](bugs/late-secrets-in-encodings.md) |
| clients-5 | A CSV's password column leaks in a body of over 1 MiB | Fixed | `UnnamedTokenIT`, `FailClosedTest`, `finds/clients/truncated-document` | [names-in-unread-bodies](bugs/names-in-unread-bodies.md) |
| clients-6 | Races are missed for a minute after a MariaDB failover | Fixed | `ServerMonitorIT`, `finds/clients/mariadb-failover` | [uncertain-store-identity](bugs/uncertain-store-identity.md) |
| clients-7 | Races are missed after a proxy moves to a promoted Redis | Fixed | `ServerIdentityTest`, `finds/clients/redis-switchover` | [uncertain-store-identity](bugs/uncertain-store-identity.md) |
| clients-8 | A race is missed if the first Redis probe is slow | Fixed | `ServerIdentityTest`, `finds/clients/redis-slow-first-probe` | [uncertain-store-identity](bugs/uncertain-store-identity.md) |
| clients-9 | The agent's header takes a call over the server's limit | Fixed | `SafetyIT`, `finds/clients/request-header-limit` | [request-header-limit](bugs/request-header-limit.md) |
| clients-10 | A schema for each tenant exhausts the service's heap | Fixed | `CatalogMemoryTest`, `ConstraintMonitorIT`, `finds/clients/tenant-heap`, `finds/clients/tenant-heap-exhaustion` | [tenant-catalog-heap](bugs/tenant-catalog-heap.md) |
| clients-11 | The agent's probe moves a service's pool to the standby | Fixed | `SafetyIT`, `CatalogLoginTest`, `finds/clients/slow-primary-failover`, `finds/clients/slow-primary-standby-writes` | [login-probe-failover](bugs/login-probe-failover.md) |
| clients-12 | A connection whose probe stalls is never recorded | Fixed | `SafetyIT`, `CatalogLoginTest`, `finds/clients/slow-login-unrecorded` | [login-probe-failover](bugs/login-probe-failover.md) |
| clients-13 | A message that repeats a redacted name is replayed twice, so a report becomes a wrong anomaly | Open | `open/clients/redis-message-link`, `open/clients/rabbitmq-message-link` | |
| connectors-1 | The agent deadlocks a WebFlux service | Fixed | `AsyncBranchTest`, `SafetyIT`, `finds/connectors/future-deadlock` | [branch-lock-inversion](bugs/branch-lock-inversion.md) |
| connectors-2 | A lost write is `benign` if its request inserts an ObjectId | Fixed | `ShownHarmTest`, `finds/connectors/cleared-checkout` | [repair-that-never-happens](bugs/repair-that-never-happens.md) |
| connectors-3 | A race that a `Flux.interval` job repairs is reported | Fixed | `BackgroundSubscriptionTest`, `finds/connectors/interval-repair` | [unrecorded-repair-jobs](bugs/unrecorded-repair-jobs.md) |
| connectors-4 | A race that a `$merge` job repairs is reported | Fixed | `WriteTargetsTest`, `MongoClientIT`, `finds/connectors/merge-repair` | [unrecorded-repair-jobs](bugs/unrecorded-repair-jobs.md) |
| connectors-5 | Later batches of a MongoDB cursor hold secrets in clear | Fixed | `MongoRedactionTest`, `finds/connectors/cursor-secrets` | [cursor-batches-without-names](bugs/cursor-batches-without-names.md) |
| connectors-6 | A lost update through a MongoDB view is `refuted` | Open | `open/connectors/indirect-reads` | It is now `inconclusive`, and still no report ([mongodb-missing-reads](bugs/mongodb-missing-reads.md)) |
| connectors-7 | The agent copies a gateway's whole upload to the heap | Fixed | `SafetyIT`, `finds/connectors/upload-heap` | [netty-buffer-copies](bugs/netty-buffer-copies.md) |
| connectors-8 | The agent leaks a Netty buffer for each MongoDB command | Fixed | `CommandBuffersTest`, `finds/connectors/netty-buffer-leak` | [netty-buffer-copies](bugs/netty-buffer-copies.md) |
| connectors-9 | A refresh token's UUID `_id` is recorded in clear | Fixed | `MongoRedactionTest`, `finds/connectors/uuid-token` | [mongodb-forms-of-secrets](bugs/mongodb-forms-of-secrets.md) |
| connectors-10 | A duplicate insert behind a deep path has no finding | Fixed | `MongoClassifierTest`, `finds/connectors/deep-path` | [mongodb-missing-reads](bugs/mongodb-missing-reads.md) |
| connectors-11 | A reactive Redis consumer's races are unseen | Open | `open/connectors/reactive-consumer` | Its service is now "not watched", with an alert, but has no finding ([unseen-async-workers](bugs/unseen-async-workers.md)) |
| connectors-12 | An oversold stock inside a MongoDB array is only an anomaly | Open | `open/connectors/array-oversell` | |
| connectors-13 | An oversell whose check is an aggregation has no finding | Open | `open/connectors/indirect-reads` | It is now `inconclusive`, and still no report ([mongodb-missing-reads](bugs/mongodb-missing-reads.md)) |
| connectors-14 | A coroutine worker behind `select` or a dropping channel is unseen | Open | `open/connectors/channel-worker` | It is now `inconclusive`, and its service "not watched" ([unseen-async-workers](bugs/unseen-async-workers.md)) |
| history-1 | A refunded duplicate becomes a report once the refund has left the logs | Fixed | `WitnessLookupTest`, `RecheckTest`, `finds/history/refund-then-catalog-change`, `finds/history/withdrawn-then-retry`, `finds/history/refund-with-long-staleness`, `finds/history/refund-during-worker-outage` | [expired-refund](bugs/expired-refund.md) |
| history-2 | An earlier decision overwrites an acknowledged one | Fixed | `DecisionRoutesTest`, `RevisionTableTest`, `finds/history/decision-reverted-by-pause`, `finds/history/decision-reverted-by-partition` | [repeated-command](bugs/repeated-command.md) |
| history-3 | A refund in a delayed batch leaves the report standing | Fixed | `WitnessLookupTest`, `RecheckTest`, `finds/history/refund-while-cut-off` | [expired-refund](bugs/expired-refund.md) |
| history-4 | One invoice's refund withdraws the report of another's double charge | Fixed | `ReportModelTest`, `finds/history/unrefunded-second-occurrence` | [one-occurrence-decides-a-report](bugs/one-occurrence-decides-a-report.md) |
| history-5 | A report on a `business` key is not withdrawn after its repair | Fixed | `ReportModelTest`, `finds/history/repaired-business-report` | [one-occurrence-decides-a-report](bugs/one-occurrence-decides-a-report.md) |
| history-6 | A repaired `low` report becomes `benign` without a withdrawal post | Fixed | `ReportModelTest`, `finds/history/repaired-low-report` | [one-flag-for-all-receivers](bugs/one-flag-for-all-receivers.md) |
| history-7 | One failing webhook receiver costs the others their withdrawal | Fixed | `ReportModelTest`, `finds/history/withdrawal-with-failing-receiver` | [one-flag-for-all-receivers](bugs/one-flag-for-all-receivers.md) |
| history-8 | A deploy within `max_staleness` cancels a withdrawal | Fixed | `ReportModelTest`, `finds/history/refund-then-deploy` | [one-occurrence-decides-a-report](bugs/one-occurrence-decides-a-report.md) |
| history-9 | Two withdrawals have one `Raceproof-Delivery` | Fixed | `ReportModelTest`, `finds/history/delete-and-recur` | [one-flag-for-all-receivers](bugs/one-flag-for-all-receivers.md) |
| history-10 | After two zones' loss, the last one samples at a low load | Fixed | `ZoneTest`, `finds/history/last-zone-samples` | [stall-taken-for-capacity](bugs/stall-taken-for-capacity.md). The case passed three times in a row. It fails on saturated cores, with `pending` races and no gap, because it allows 70 s for four restarts and 20 proofs. See [the runs](all-finds-on-one-build.md) |
| operator-1 | A restored controller diverges from the others | Fixed | `RestoreTest`, `finds/operator/restore-after-empty-start`, `finds/operator/rolling-snapshot-restore` | [restore-after-empty-start](bugs/restore-after-empty-start.md) |
| operator-2 | The same as history-5 | Fixed | `ReportModelTest`, `finds/operator/business-withdrawal` | [one-occurrence-decides-a-report](bugs/one-occurrence-decides-a-report.md) |
| operator-3 | The same as history-6 | Fixed | `ReportModelTest`, `finds/operator/low-withdrawal` | [one-flag-for-all-receivers](bugs/one-flag-for-all-receivers.md) |
| operator-4 | A team never gets a report that reaches its service after the first post | Fixed | `AnnouncementsTest`, `finds/operator/second-team` | [one-flag-for-all-receivers](bugs/one-flag-for-all-receivers.md) |
| operator-5 | The same as history-7 | Fixed | `ReportModelTest`, `finds/operator/withdrawal-beside-failure` | [one-flag-for-all-receivers](bugs/one-flag-for-all-receivers.md) |
| operator-6 | A backup does not open under the Helm chart's node ids | Fixed | `RestoreTest`, `ReleasedDataTest`, `finds/operator/chart-migration` | [restore-after-empty-start](bugs/restore-after-empty-start.md) |
| operator-7 | A node does not reload when an `include` directory appears | Fixed | `CatalogFilesTest`, `finds/operator/include-directory` | [include-directory](bugs/include-directory.md) |
| operator-8 | A repaired report is never withdrawn if the collectors start after the controllers | Fixed | `RecheckTest`, `finds/operator/withdrawal-after-restart` | [recheck-before-sites](bugs/recheck-before-sites.md) |
| operator-9 | `emitters watch` never retires a pod with a namesake | Fixed | `EndedEmitterFinderTest`, `finds/operator/watch-namesake` | [pod-namesake](bugs/pod-namesake.md) |
| operator-10 | `emitters sync` retires healthy emitters if its clock is ahead | Fixed | `MembershipTest`, `finds/operator/sync-clock-ahead` | [sync-clock-ahead](bugs/sync-clock-ahead.md) |
| slices-1 | A double charge is `refuted`, because its duplicate check looks like a cache | Fixed | `InertKeysTest`, `finds/slices/async-charge`, `finds/slices/get-effect` | [slice-clears-what-it-omits](bugs/slice-clears-what-it-omits.md) |
| slices-2 | A hop that forwards all headers causes a false report or refutation | Fixed | `AgentLifecycleIT`, `RelayedRequestsTest`, `LostLinkTest`, `finds/slices/hop-copy`, `finds/slices/hop-copy-race`, `finds/slices/hop-same-auth` | [hop-forwards-all-headers](bugs/hop-forwards-all-headers.md) |
| slices-3 | A correct checkout is reported behind a hop that wraps the reply | Fixed | `UnwatchedHopIT`, `finds/slices/hop-gate`, `finds/slices/hop-quota` | [stubs-decide-a-proof](bugs/stubs-decide-a-proof.md) |
| slices-4 | A wrong fix is `fixed` if the proof lacked its callers | Fixed | `SlicedCheckoutIT`, `finds/slices/wrong-fix` | [rerun-of-a-slice](bugs/rerun-of-a-slice.md). Only the case failed before the fix |
| slices-5 | A rate limit or a page view is reported in a deep checkout | Fixed | `SlicedCheckoutIT`, `finds/slices/quota`, `finds/slices/views` | [stubs-decide-a-proof](bugs/stubs-decide-a-proof.md) |
| slices-6 | A double charge behind a proxy is `refuted` if a header marks the duplicate | Fixed | `UnwatchedHopIT`, `RelayedRequestsTest`, `finds/slices/hop-header` | [slice-clears-what-it-omits](bugs/slice-clears-what-it-omits.md) |
| slices-7 | A double charge by a hop that also calls a watched service is `refuted` | Fixed | `UnwatchedHopIT`, `RelayedRequestsTest`, `finds/slices/hop-copy-effect`, `finds/slices/hop-effect` | [slice-clears-what-it-omits](bugs/slice-clears-what-it-omits.md) |
| slices-8 | A correct checkout is reported if an outside service admits one buyer | Fixed | `DivergentRepliesTest`, `finds/slices/outside-gate` | [stubs-decide-a-proof](bugs/stubs-decide-a-proof.md) |
| slices-9 | A cache that its reader repairs is reported in a deep checkout | Fixed | `finds/slices/read-repair`, and no test of its own in the suite | [stubs-decide-a-proof](bugs/stubs-decide-a-proof.md) |
| slices-10 | A cache that its reader repairs through another service is reported | Fixed | `UnknownInputTest`, `finds/slices/reconcile` | [failed-experiment-means-no](bugs/failed-experiment-means-no.md) |
| slices-11 | A wrong fix is `fixed` if it moves the stale check into a sibling | Fixed | `SlicedCheckoutIT`, `finds/slices/moved-check` | [rerun-of-a-slice](bugs/rerun-of-a-slice.md) |
| slices-12 | Subtrees refute an ordering bug in their callers' outside calls | Fixed | `SlicedCheckoutIT`, `finds/slices/price-push` | [slice-clears-what-it-omits](bugs/slice-clears-what-it-omits.md) |
| slices-13 | A double shipment is `refuted` if a stub ignores its idempotency key | Fixed | `SlicedCheckoutIT`, `finds/slices/shipment` | [slice-clears-what-it-omits](bugs/slice-clears-what-it-omits.md) |
| slices-14 | An invariant on a time stamp is not evaluated in a deep checkout | Fixed | `InertKeysTest`, `finds/slices/stamp` | [slice-clears-what-it-omits](bugs/slice-clears-what-it-omits.md) |
| proofs-1 | A harm that is blamed on another key clears a live bug | Fixed | `ShownHarmTest`, `MovedCheckIT`, `finds/proofs/moved-check`, `finds/proofs/moved-check-sql`, `finds/proofs/enclosing-race`, `finds/proofs/unrelated-deploy` | [harm-on-another-key](bugs/harm-on-another-key.md) |
| proofs-2 | A job that will never run on the key makes a lost update `benign` | Fixed | `ShownHarmTest`, `finds/proofs/activation-job`, `finds/proofs/daily-job` | [repair-that-never-happens](bugs/repair-that-never-happens.md) |
| proofs-3 | A rerun misjudges a build that reads a minimized word | Fixed | `RerunIT`, `finds/proofs/minimized-request`, `finds/proofs/minimized-fix` | [rerun-with-tokens](bugs/rerun-with-tokens.md) |
| proofs-4 | Calls that the gateway deduplicates are reported as a double charge | Fixed | `ThirdPartyRepeatTest`, `finds/proofs/request-id`, `finds/proofs/balanced-key`, `finds/proofs/array-key` | [deduplicated-calls](bugs/deduplicated-calls.md) |
| proofs-5 | A double charge is `refuted` if a nested field has the idempotency key's name | Fixed | `ThirdPartyRepeatTest`, `finds/proofs/nested-key` | [deduplicated-calls](bugs/deduplicated-calls.md) |
| proofs-6 | A fixed report stays `confirmed` because of another outcome | Fixed | `ProvenCausesTest`, `FindingLifecycleTest`, `finds/proofs/accepted-remainder` | [accepted-remainder](bugs/accepted-remainder.md) |
| proofs-7 | A race on the old build reopens a fixed report for good | Fixed | `RerunBuildsTest`, `finds/proofs/rolling-fix` | [rerun-on-another-build](bugs/rerun-on-another-build.md) |
| proofs-8 | A lost count is reported as a lost write of the field beside it | Fixed | `ClaimCheckTest`, `RefusalByBranchTest`, `finds/proofs/edit-counter`, `finds/proofs/replaced-profile` | [refusal-guessed-from-text](bugs/refusal-guessed-from-text.md) |
| proofs-9 | A status query by `POST`, or another customer's refund, hides a double charge | Fixed | `RecheckTest`, `WitnessLookupTest`, `finds/proofs/status-query`, `finds/proofs/single-refund` | [one-occurrence-decides-a-report](bugs/one-occurrence-decides-a-report.md) |
| proofs-10 | A lock for each user counts as a fix of a race between two users | Fixed | `ShownProofTest`, `SharedWordsTest`, `finds/proofs/user-lock` | [first-proof-is-kept](bugs/first-proof-is-kept.md) |
| proofs-11 | A report stays `fixed` when the service that its fix calls regresses | Fixed | `RerunBuildsTest`, `finds/proofs/callee-regression` | [rerun-on-another-build](bugs/rerun-on-another-build.md) |
| proofs-12 | A correct sale is reported because of its result code | Fixed | `RefusalByBranchTest`, `finds/proofs/result-code` | [refusal-guessed-from-text](bugs/refusal-guessed-from-text.md) |
| proofs-13 | A lost update on an expiring key is reported if its time to live was not probed | Fixed | `UnknownInputTest`, `TtlEstimatorTest`, `RedisStoreTest`, `finds/proofs/missed-expiry`, `finds/proofs/unprobed-expiry` | [failed-experiment-means-no](bugs/failed-experiment-means-no.md) |
| proofs-14 | An accepted race is reported again for each user whose name has no digit | Fixed | `ProofsTest`, `finds/proofs/word-id` | [word-id-in-a-decision](bugs/word-id-in-a-decision.md) |
| proofs-15 | A double charge is listed as a duplicate mail | Fixed | `ThirdPartyRepeatTest`, `finds/proofs/receipt-title` | [deduplicated-calls](bugs/deduplicated-calls.md) |
| proofs-16 | A report keeps the line numbers of its first build | Fixed | `ShownProofTest`, `finds/proofs/stale-lines` | [first-proof-is-kept](bugs/first-proof-is-kept.md) |
| proofs-17 | A page that stores its visit's time makes a lost update `benign` | Fixed | `ShownHarmTest`, `finds/proofs/visit-time` | [repair-that-never-happens](bugs/repair-that-never-happens.md) |
| proofs-18 | An idempotency key that holds the current time counts as a fix | Fixed | `RerunIT`, `finds/proofs/second-key`, `finds/proofs/millisecond-key` | [shared-clock-and-pod-name](bugs/shared-clock-and-pod-name.md) |
| proofs-19 | A correct fix stays `confirmed` if the order keeps its charge ids | Fixed | `RepeatedKeysTest`, `finds/proofs/repeated-receipt` | [deduplicated-calls](bugs/deduplicated-calls.md) |
| rollout-1 | The agent's label makes the API server refuse pods | Fixed | `AdmissionPolicyIT`, `finds/rollout/injection-value-from`, `finds/rollout/injection-repeated-variable` | [injection-refuses-pods](bugs/injection-refuses-pods.md) |
| rollout-2 | The injected container is invalid under a quota, or beside the patch | Fixed | `AdmissionPolicyIT`, `finds/rollout/injection-quota`, `finds/rollout/injection-twice` | [injection-refuses-pods](bugs/injection-refuses-pods.md) |
| rollout-3 | A running canary's report becomes `fixed` | Fixed | `RerunBuildsTest`, `CatalogImagesTest`, `finds/rollout/caller-deploy`, `finds/rollout/new-worker`, `finds/rollout/cluster-restart` | [rerun-on-another-build](bugs/rerun-on-another-build.md) |
| rollout-4 | Reports are rerun on `latest` while a service has no instance | Fixed | `RerunBuildsTest`, `finds/rollout/stopped-service`, `finds/rollout/stale-latest` | [rerun-on-another-build](bugs/rerun-on-another-build.md) |
| rollout-5 | After `catalog import`, a lock named after its pod counts as a fix | Fixed | `ServiceSettingsTest`, `InstanceIdentityTest`, `finds/rollout/pod-name-option`, `finds/rollout/pod-index` | [shared-clock-and-pod-name](bugs/shared-clock-and-pod-name.md) |
| rollout-6 | Under the chart, `databases` cannot name a file beside the configuration | Fixed | `PrivateScriptsTest`, `finds/rollout/chart-schema` | [schema-under-run](bugs/schema-under-run.md) |
| rollout-7 | Under a moved tag, a report is `fixed` and posted again after each loss | Fixed | `RerunBuildsTest`, `finds/rollout/moved-tag` | [rerun-on-another-build](bugs/rerun-on-another-build.md) |
| rollout-8 | A registry's identity token is logged | Fixed | `RegistryRepositoryTest`, `finds/rollout/identity-token` | [registry-logins-and-mounted-secrets](bugs/registry-logins-and-mounted-secrets.md) |
| rollout-9 | A sandbox can read a registry login that is created after the worker's start | Open | None; `finds/rollout/late-login` passes | Hidden from the sandbox's next job on (`SandboxIT`, [registry-logins-and-mounted-secrets](bugs/registry-logins-and-mounted-secrets.md)), and readable until then |
| rollout-10 | A mounted Secret of several lines is not masked | Fixed | `SecretMaskTest`, `finds/rollout/secret-file` | [registry-logins-and-mounted-secrets](bugs/registry-logins-and-mounted-secrets.md) |
| rollout-11 | A canary's race is replayed on another image | Fixed | `RerunBuildsTest`, `CatalogImagesTest`, `finds/rollout/retried-canary`, `finds/rollout/moved-canary-tag` | [rerun-on-another-build](bugs/rerun-on-another-build.md) |
| rollout-12 | `replay --recorded` runs another build and exits 0 | Fixed | `BuildSelectorTest`, `RerunIT`, `finds/rollout/recorded-jar` | [rerun-on-another-build](bugs/rerun-on-another-build.md) |
| rollout-13 | `catalog import` drops parts of manifests without a warning | Fixed | `CatalogFilesTest`, `ContainerTest`, `finds/rollout/binary-data`, `finds/rollout/script-mode`, `finds/rollout/resource-field`, `finds/rollout/mounted-directory` | [import-drops-mounts](bugs/import-drops-mounts.md) |
| rollout-14 | The image cache exceeds `--image-cache-mib` | Fixed | `ImageCacheTest`, `finds/rollout/interrupted-pull`, `finds/rollout/pull-burst` | [image-cache-over-its-limit](bugs/image-cache-over-its-limit.md) |
| rollout-15 | Of a pull secret's logins for one host, only the first is used | Fixed | `RegistryRepositoryTest`, `finds/rollout/scoped-logins` | [scoped-registry-logins](bugs/scoped-registry-logins.md) |
| incidents-1 | A correct cache of a third party's id is reported as an oversell | Fixed | `RefusalByBranchTest`, `finds/incidents/s96` | [refusal-guessed-from-text](bugs/refusal-guessed-from-text.md) |
| incidents-2 | A charge without an order, after an unawaited write, is `refuted` | Fixed | `IssueOrderIT`, `finds/incidents/r47` | [expected-order](bugs/expected-order.md) |
| incidents-3 | A logout by two concurrent token refreshes is `refuted` | Open | `ShownHarmTest` (`error-in-body`) | [spurious-rejection](bugs/spurious-rejection.md). Fixed for every status but 2xx (`ShownHarmTest`, `finds/incidents/r48`) |
| incidents-4 | A poller with a cursor skips an outbox row, and is `refuted` | Fixed | `IssueOrderIT` | [expected-order](bugs/expected-order.md) |
| incidents-5 | A payment webhook that overtakes its order's commit is `refuted`, as in C9 | Fixed | `IssueOrderIT` | [expected-order](bugs/expected-order.md) |
| incidents-6 | An overdraft by two Kafka consumers is only an anomaly, as in U4 | Open | `open/oversell-report`, as U4 | Its own flow is `r52` of `cases/finds/incidents`, whose harness accepts an anomaly |
| newcomer-1 | Behind a gateway, one decision silences other endpoints' reports | Fixed | `ProofEndpointsTest`, `finds/newcomer/gateway-decision` | [gateway-outcome](bugs/gateway-outcome.md) |
| newcomer-2 | An invariant is checked against an invented counter value | Fixed | `UnknownInputTest`, `finds/newcomer/counter-invariant` | [placeholder-counter](bugs/placeholder-counter.md) |
| newcomer-3 | A finding states invented counter values as facts | Fixed | `UnknownInputTest`, `AliasContract`, `finds/newcomer/counter-values` | [placeholder-counter](bugs/placeholder-counter.md) |
| newcomer-4 | Behind a gateway, a preview names the wrong service | Fixed | `ProofEndpointsTest`, `finds/newcomer/preview-service` | [gateway-outcome](bugs/gateway-outcome.md) |
| newcomer-5 | A lost update of a reserved count is only an anomaly when it oversells | Open | `open/newcomer/scarce-stock` | |
| newcomer-6 | A replay that times out refers to a log that says nothing about it | Open | `open/newcomer/timeout-remedy` | |
| newcomer-7 | After a fix, an old candidate's reason blames a lock in production | Fixed | `ReplacedBuildsTest`, `finds/newcomer/retry-after-fix` | [retry-blames-a-lock](bugs/retry-blames-a-lock.md) |
| newcomer-8 | A lazily cached token costs a process start for each run, so the replay times out | Fixed | `LazyLoadsTest`, `finds/newcomer/cached-token` | [lazy-load-restarts-every-run](bugs/lazy-load-restarts-every-run.md) |
| ui-1 | Deciding an anomaly with two outcomes shows a blank form, and Undo misses one decision | Fixed | `WebUiIT` | [web-ui-shows-something-else](bugs/web-ui-shows-something-else.md) |
| ui-2 | A stale page overwrites a decision | Fixed | `DecisionRoutesTest.outdatedPageDoesNotReplaceADecision` | [repeated-command](bugs/repeated-command.md) |
| ui-3 | "List all" keeps an invisible filter | Fixed | `WebUiIT` | [web-ui-shows-something-else](bugs/web-ui-shows-something-else.md) |
| ui-4 | A fixed, undecided anomaly is listed as a fixed report | Fixed | `AnomalyTest` | [web-ui-shows-something-else](bugs/web-ui-shows-something-else.md) |
| ui-5 | Lists show old rows under a current header | Fixed | `WebUiIT` | [web-ui-shows-something-else](bugs/web-ui-shows-something-else.md) |
| ui-6 | A decision applies after its page has shown status 503 | Fixed | None; only the page's text changed | No entry. The page now says that it may still apply |
| ui-7 | Coverage forgets decided seconds after the leader's loss | Fixed | `LeaderLoadTest.decidedSecondsOutlastTheirLeader` | [leader-state-and-snapshots](bugs/leader-state-and-snapshots.md) |
| ui-8 | The question about a refunded double charge does not name the refund | Fixed | `DecisionSectionTest` | [web-ui-shows-something-else](bugs/web-ui-shows-something-else.md) |
| ui-9 | The error for the reader's token advises that same token | Fixed | None; only the page's text changed | No entry |
| ui-10 | The table of outcomes is cut off at 1280 px | Fixed | `WebUiIT` | [web-ui-shows-something-else](bugs/web-ui-shows-something-else.md) |
| ui-11 | The rerun command on a report's page needs the cluster | Fixed | `WebUiIT` | [web-ui-shows-something-else](bugs/web-ui-shows-something-else.md) |
| core-1 | Correct code is reported if its repairing consumer is over 5 s behind | Fixed | `WaitingAssemblyTest`, `ConsumerDeclarationTest`, `finds/history/lagging-repair-consumer` | [lagging-consumer](bugs/lagging-consumer.md) |
| core-2 | A double charge is only an anomaly if its consumer is over 5 s behind | Fixed | `WaitingAssemblyTest`, `ConsumerDeclarationTest`, `finds/history/lagging-charge-consumer` | [lagging-consumer](bugs/lagging-consumer.md) |
| core-3 | A double charge in a slow background task is `inconclusive` | Fixed | `UnfinishedWorkTest`, `WaitingAssemblyTest`, `finds/history/slow-background-charge` | [background-work-counted-as-finished](bugs/background-work-counted-as-finished.md) |
| core-4 | Real races are `refuted` after an instance's host was suspended | Fixed | `EmitterSessionTest`, `finds/history/suspended-instance` | [suspended-host](bugs/suspended-host.md) |
| core-5 | A leader whose clock is ahead never withdraws a refunded duplicate | Fixed | `WitnessLookupTest`, `RecheckTest`, `finds/history/leader-clock-ahead` | [expired-refund](bugs/expired-refund.md) |
| core-6 | An instance that starts with a wrong clock makes others' races `incomplete` | Fixed | `EmitterSessionTest`, `finds/history/skewed-instance-start` | [clock-correction-gap](bugs/clock-correction-gap.md) |
| core-7 | An instance that starts slowly makes its service's earlier windows late | Fixed | `EmitterSessionTest`, `finds/history/slow-instance-start` | [slow-start-spoils-windows](bugs/slow-start-spoils-windows.md) |
| core-8 | A race has no finding if its requests write a random id and respond after 60 s | Fixed | `EmitterSessionTest`, `finds/history/slow-request-with-random-id` | [held-command-dropped](bugs/held-command-dropped.md). A random id in the key still leaves a gap |
| core-9 | An instance that dies while it catches up pins every log, and its events stay `buffered` | Fixed | `MembershipTest`, `finds/history/kill-during-catch-up` | [death-during-catch-up](bugs/death-during-catch-up.md) |
| core-10 | On slow links, one collector's restart stops ingestion | Fixed | `SecondCopyTest`, `finds/history/restart-on-slow-links` | [copies-fill-slow-links](bugs/copies-fill-slow-links.md) |
| messaging-1 | A correct Spring Kafka listener that is retried from memory is reported | Open | None; `finds/messaging/spring-batch-retry` and `finds/messaging/spring-retained-retry` pass | No longer a report by default (`WitnessGateTest`, `KafkaRecordingTest`, [ignored-redelivery](bugs/ignored-redelivery.md)). It still gets an anomaly, a likely one for a batch listener |
| messaging-2 | A correct consumer that reconnects without a commit is reported | Open | `open/messaging/reopened-consumer` | No longer a report (`WitnessGateTest`, `KafkaRecordingTest`, [ignored-redelivery](bugs/ignored-redelivery.md)). It still gets an unwitnessed anomaly |
| messaging-3 | A Kafka consumer's lag gives a false report, or hides a double charge | Fixed | `WaitingAssemblyTest`, `KafkaRecordingTest`, `finds/messaging/lagging-repair`, `finds/messaging/lagging-charge` | [lagging-consumer](bugs/lagging-consumer.md) |
| messaging-4 | An unchanged build is `fixed` if one key's records reach different partitions | Fixed | `KafkaDriverTest`, `finds/messaging/partitioner-rerun` | [rerun-on-another-build](bugs/rerun-on-another-build.md) |
| messaging-5 | Consumer groups whose ids differ only in a number are one group in a replay | Open | `open/messaging/numbered-groups`, `open/messaging/instance-groups` | [numbered-consumer-groups](bugs/numbered-consumer-groups.md) |
| messaging-6 | A transactional send is placed at its commit, although consumers get it earlier | Open | `open/messaging/uncommitted-record` | [uncommitted-kafka-record](bugs/uncommitted-kafka-record.md) |
| messaging-7 | A race between a send's callback and its request is `inconclusive` | Open | `open/messaging/send-callback` | [kafka-send-callback](bugs/kafka-send-callback.md) |
| messaging-8 | No MongoDB command is recorded behind a custom resolver | Fixed | `MongoClientIT`, `finds/messaging/mongodb-resolver` | [mongodb-second-lookup](bugs/mongodb-second-lookup.md) |
| messaging-9 | A gRPC secret that an enum labels is recorded in clear | Fixed | `ProtobufMessagesTest`, `finds/messaging/grpc-enum-label` | [grpc-values-without-names](bugs/grpc-values-without-names.md) |
| messaging-10 | A token in a gRPC metadata message is recorded in clear | Fixed | `ProtobufMessagesTest`, `finds/messaging/grpc-message-metadata` | [grpc-values-without-names](bugs/grpc-values-without-names.md) |
| messaging-11 | A gRPC password field that the callee's schema lacks is recorded in clear | Fixed | `ProtobufMessagesTest`, `finds/messaging/grpc-newer-field` | [grpc-values-without-names](bugs/grpc-values-without-names.md) |
| messaging-12 | The agent's header takes a Kafka record over `max.request.size` | Fixed | `SendTest`, `finds/messaging/record-size-limit` | [record-size-limit](bugs/record-size-limit.md) |
| operations-1 | A double charge is never reported if the service later updates the stored charge | Fixed | `WitnessLookupTest`, `finds/operator/charge-then-description` | [update-taken-for-refund](bugs/update-taken-for-refund.md) |
| operations-2 | A double charge is never replayed after minutes of refunded ones | Fixed | `RecheckTest`, `finds/operator/charge-after-refunded-charges` | [backoff-after-refunds](bugs/backoff-after-refunds.md) |
| operations-3 | Accepting a duplicate at one third party silences double charges at another | Fixed | `OutcomeTargetTest`, `finds/operator/decision-covers-other-host` | [decision-covers-another-host](bugs/decision-covers-another-host.md) |
| operations-4 | A backup that a snapshot has overtaken cannot be restored | Fixed | `LogGapTest`, `finds/operator/backup-during-snapshot` | [backup-gap](bugs/backup-gap.md) |
| operations-5 | A backup from before a controller's replacement does not start | Fixed | `RestoreTest`, `finds/operator/restore-after-replacement`, `finds/operator/restore-after-one-replacement` | [restore-with-replaced-voters](bugs/restore-with-replaced-voters.md) |
| operations-6 | One slow layer download stops a worker's replays | Fixed | `RegistryRepositoryTest`, `finds/operator/slow-layer` | [slow-layer-blocks-slots](bugs/slow-layer-blocks-slots.md) |
| operations-7 | An accepted report of `3e4ec1ee` is `confirmed` and posted again | Fixed | `Format4UpgradeTest`, `finds/operator/upgrade-then-decision` | [decision-on-an-old-report](bugs/decision-on-an-old-report.md) |
| operations-8 | With a draining collector, one crash stops all ingestion | Fixed | `SecondCopyTest`, `finds/operator/crash-beside-drained`, `finds/operator/drain-without-peer` | [crash-beside-a-drain](bugs/crash-beside-a-drain.md) |
| operations-9 | A restore brings back ended emitters, which block reports | Open | `ReplacedCollectorTest` (`restored-emitters`) | [restore-revives-emitters](bugs/restore-revives-emitters.md). Fixed if its host still runs an emitter (`ReplacedCollectorTest`) |
| operations-10 | A delayed `drain` undoes a later `undrain` | Fixed | `MembershipTest`, `finds/operator/repeated-drain` | [repeated-command](bugs/repeated-command.md) |
| operations-11 | One invalid `include` file keeps any node from restarting | Fixed | `ConfigurationParserTest`, `finds/operator/restart-with-invalid-include` | [invalid-include-blocks-restarts](bugs/invalid-include-blocks-restarts.md) |
| overload-2 | A worker's pause leaves a real double charge `inconclusive` for good | Fixed | `SandboxFailureIT.jobThatTimesOutDuringAPauseGetsNoVerdict`, `finds/history/paused-validation`, `finds/history/paused-worker` | [paused-worker](bugs/paused-worker.md) |
| overload-4 | A race that is replayed while two collectors are down stays an anomaly after they return | Fixed | `ReplacedCollectorTest`, `finds/history/two-absent-collectors` | [replaced-collector-blocked-replays](bugs/replaced-collector-blocked-replays.md) |
| overload-5 | After one collector's loss, a hot row that fits the heap is evicted | Fixed | `ShardMemoryTest`, `finds/history/hot-row-takeover` | [hot-row-evicted-after-a-takeover](bugs/hot-row-evicted-after-a-takeover.md) |
| lifecycle-8 | One slow request withdraws the reports of other requests' double charges | Fixed | `OffsettingCallTest` | [outline-failed-lookups](bugs/outline-failed-lookups.md) |
| review-1 | All ingestion stalls when a long replay of the log ends | Fixed | `AnalysisCostTest` | [slow-analysis-withheld-credits](bugs/slow-analysis-withheld-credits.md) |
| review-2 | A batch that was never sent retains an hour of log | Fixed | `RetentionTest` | [unbounded-log-pins](bugs/unbounded-log-pins.md) |
| review-3 | A late batch during a join rebuilds all partitions | Fixed | `RetentionTest` | [unbounded-log-pins](bugs/unbounded-log-pins.md) |
| review-4 | Witnesses with open windows block a collector's offers | Fixed | `WaitingAssemblyTest` | [assemblies-block-at-their-head](bugs/assemblies-block-at-their-head.md) |
| review-5 | Classes without a first offer fill the log | Fixed | `RetentionTest` | [unbounded-log-pins](bugs/unbounded-log-pins.md) |
| review-6 | Behind a backlog, no refuted class is replayed again | Fixed | `UntestedClassTest` | [refuted-with-untested-classes](bugs/refuted-with-untested-classes.md) |
| review-7 | A signature is `refuted` although its fourth class was inconclusive | Fixed | `UntestedClassTest` | [refuted-with-untested-classes](bugs/refuted-with-untested-classes.md) |
| review-8 | A smaller slice refutes a harm that a run has shown | Fixed | `SliceSearchTest` | [slice-clears-what-it-omits](bugs/slice-clears-what-it-omits.md) |
| review-9 | A report is posted without a schedule if its preview's worker dies and the repeated job is inconclusive | Open | `ReportPreviewTest` (`unminimized-preview`) | [report-without-a-bundle](bugs/report-without-a-bundle.md). It now takes three inconclusive replays (`ReportPreviewTest`) |
| review-10 | Accesses whose analysis throws count as analyzed | Fixed | `ShardHostTest` | [failed-access-counted-as-analyzed](bugs/failed-access-counted-as-analyzed.md) |
| review-11 | A witness whose submission is rejected is lost without a count | Fixed | `WaitingAssemblyTest` | [assemblies-block-at-their-head](bugs/assemblies-block-at-their-head.md) |
| fixes-1 | The agent's Redis probe holds the last `maxclients` slot | Fixed | `ProbeSocketIT`, `host/redis-faults` | [redis-probe-slot](bugs/redis-probe-slot.md) |
| fixes-2 | Five further forms of secret leak in MongoDB commands | Fixed | `MongoRedactionTest` | [mongodb-forms-of-secrets](bugs/mongodb-forms-of-secrets.md). The forms are reconstructions |
| fixes-3 | A blind write's pre-image holds an earlier request's token | Open | `KeyNamesTest` (`uuid-token`) | Fixed except for a UUID (`UnnamedTokenIT`, [token-in-a-pre-image](bugs/token-in-a-pre-image.md)) |
| fixes-4 | A token leaks as the key `refresh_token:UUID`, as hexadecimal that is cut off, or if its name is in unsent, skipped or omitted content or under a custom gRPC metadata key | Open | `KeyNamesTest` (`uuid-token`) | [names-in-unread-bodies](bugs/names-in-unread-bodies.md), [grpc-values-without-names](bugs/grpc-values-without-names.md) |
| fixes-5 | A race is `incomplete` if redaction cannot read a body that may name its values | Open | None | [unread-content](unread-content.md) |
| fixes-6 | The agent's login can take a server's last connection slot for milliseconds, and a service's first logins can wait 3 s for it | Open | None | [agent-own-io](agent-own-io.md) |
| fixes-7 | The agent's headers can exceed a limit that it cannot see | Open | None | [request-header-limit](bugs/request-header-limit.md), [record-size-limit](bugs/record-size-limit.md) |
| fixes-8 | A MariaDB or MySQL failover behind a proxy that keeps its connections hides races for a minute | Open | None | [uncertain-store-identity](bugs/uncertain-store-identity.md) |
| fixes-9 | A MongoDB view that an older agent recorded, or whose schema was not yet read, can clear a race | Open | `SeedingTest` (`unknown-view`) | [mongodb-missing-reads](bugs/mongodb-missing-reads.md) |
| fixes-10 | Two cases of the differential suite fail when it runs as one group: an `OutOfMemoryError` beside a stalled collector, also with the released agent, and 32.2 MiB of added heap | Open | `sql-large-parameter` and `completion-service` of `SafetyIT`, below 16 cores | One run, and the cause is unknown |
| fixes-11 | Past 32 callers on a key pattern, a harm between two particular busy sites may be missed | Open | None | [hot-row](hot-row.md) |
| fixes-12 | On saturated cores, a row with 400 callers at 5,000 accesses/s makes the fleet sample for a minute, as does one collector whose analysis lacks capacity | Open | `AnalysisCostTest` (`one-slow-analysis`), `cases/limits/run.py hot-row --set caller_count=400 --set delay_millis=30` | [hot-row](hot-row.md) |
| fixes-13 | With one corrupt copy and the other holder absent for over two minutes, a batch's races are `incomplete` | Open | `StoredDataTest` (`corrupt-and-absent`) | [unbounded-log-pins](bugs/unbounded-log-pins.md) |
| fixes-14 | A loaded leader on a shared CPU keeps its role, and with a quarter of a core `status` takes over 10 s | Open | None | [leader-state-and-snapshots](bugs/leader-state-and-snapshots.md). It hands over to a follower with twice its CPU (`TransferPolicyTest`). `status` is still slow if no follower has more |
| fixes-15 | The replay queue follows only the leader's free disk space, and kept candidates and proofs follow none | Open | `UntestedClassTest` (`kept-candidates-fill-disk`) | [candidates-fill-the-disk](bugs/candidates-fill-the-disk.md) |
| fixes-16 | Two cluster histories that both began on a release up to `16e159c7` cannot be told apart | Open | None | [cluster-history](cluster-history.md) |
| fixes-17 | A command without a `revision` can apply late if a proxy holds it | Open | `DecisionRoutesTest` (`command-without-revision`) | [repeated-command](bugs/repeated-command.md). A fix must refuse such commands, which released clients send |
| fixes-18 | A refund inside a declared gap is not seen, so the report stays | Open | `RecheckTest` (`gap-before-outage`) | [refund-in-a-gap](bugs/refund-in-a-gap.md). Fixed (`RecheckTest`), except for a service's first call to the host in a gap of unknown events, and a gap just before an outage of all controllers |
| fixes-19 | Of one class's duplicates within a minute, only the last is replayed | Open | `RecheckTest` (`sampled-duplicates`) | [backoff-after-refunds](bugs/backoff-after-refunds.md) |
| fixes-20 | A reader that cannot run in the sandbox is assumed to repair nothing | Fixed | `UnknownInputTest.provesNoLostWriteIfAReaderThatMayRepairItCannotRun` | [failed-experiment-means-no](bugs/failed-experiment-means-no.md) |
| fixes-21 | An unprobed Redis key counts as persistent if only another service sets its expiry | Open | `TtlEstimatorTest` (`foreign-expiry`) | [failed-experiment-means-no](bugs/failed-experiment-means-no.md) |
| fixes-22 | A job whose work list comes from a stub is trusted to repair again | Fixed | `ShownHarmTest` | [repair-that-never-happens](bugs/repair-that-never-happens.md) |
| fixes-23 | An invariant on a counter that no request reads is `inconclusive` | Open | `open/newcomer/counter-report` | [placeholder-counter](bugs/placeholder-counter.md) |
| fixes-24 | A rerun misses a test of a minimized word by a library or a large map | Open | `open/hash-setting`, as C6 | [token-guesses](token-guesses.md). Fixed for a prefix, a suffix and a regular expression's literals (`RerunIT`) |
| fixes-25 | An idempotency key that holds the month or a local day counts as a fix | Fixed | `RerunIT` | [shared-clock-and-pod-name](bugs/shared-clock-and-pod-name.md) |
| fixes-26 | A rerun misjudges a fix if a custom Kafka partitioner ignores keys | Open | `RepartitioningTest` (`custom-partitioner`) | [rerun-on-another-build](bugs/rerun-on-another-build.md) |
| fixes-27 | A report reruns only one occurrence of each variant | Open | `ShownProofTest` (`one-rerun-occurrence`) | [first-proof-is-kept](bugs/first-proof-is-kept.md) |
| fixes-28 | The rerun of an older bundle without its callers misses a check that moves into them | Open | None | [rerun-of-a-slice](bugs/rerun-of-a-slice.md) |
| fixes-29 | A race is an anomaly if its validation cannot run, as when the sandbox lacks memory for all services | Open | None | [whole-run-validation](whole-run-validation.md) |
| fixes-30 | Copied headers that reach different processes, or an older agent, still split a trace | Open | None | [hop-forwards-all-headers](bugs/hop-forwards-all-headers.md). Consecutive copies to two services give no finding (`finds/slices/hop-split`). Overlapping ones and an older agent are untested |
| fixes-31 | A lagging consumer is not awaited if it has never had a message, is a second group, or has a channel with an id | Open | `WaitingAssemblyTest` (`second-group`), `WaitingAssemblyTest` (`unknown-consumer`) | [lagging-consumer](bugs/lagging-consumer.md). Fixed for a Redis or Kafka loop that has polled (`PollCallTest`, `KafkaRecordingTest`) |
| fixes-32 | A redelivery after a crash or rebalance, and a plain loop's retry from memory, are not seen | Open | None | [ignored-redelivery](bugs/ignored-redelivery.md) |
| fixes-33 | A candidate does not wait for a timer that has not fired, or a queue that no worker has polled | Open | `UnfinishedWorkTest` (`unfired-timer`) | [background-work-counted-as-finished](bugs/background-work-counted-as-finished.md). A timer no longer clears a race (`OutsideWorkIT`) |
| fixes-34 | A repair by a stored routine or `COPY` is not seen | Open | `SqlClassifierTest` (`routine-repair`) | [unrecorded-repair-jobs](bugs/unrecorded-repair-jobs.md) |
| fixes-35 | With the validation, a real oversell at depth 30 has no report 130 s after the traffic | Fixed | `SequenceSearchTest` | [deep-oversell-unreported-at-timeout](bugs/deep-oversell-unreported-at-timeout.md) |
| fixes-36 | After the fix of proofs-13, no oversell was proven on a Redis client's event loop | Fixed | `RedisSafetyIT.commandOfAnEventLoopHasTheTtlOfItsKey`, `ReactiveReplayIT` | [event-loop-ttl](bugs/event-loop-ttl.md) |
| check-1 | Of two merged backups, the older one's decision wins | Fixed | `ForeignRecordsTest`, `finds/operator/merge-older-decision` | [merge-kept-an-older-decision](bugs/merge-kept-an-older-decision.md) |
| check-2 | A queued, refunded duplicate is reported after the collectors' logs are lost | Fixed | `WitnessLookupTest`, `finds/operator/restore-without-refund` | [refund-lost-in-a-restore](bugs/refund-lost-in-a-restore.md) |
| check-3 | Merging an older backup brings back a deleted finding | Fixed | `ForeignRecordsTest`, `finds/operator/merge-older-deletion` | [merge-revives-a-deleted-finding](bugs/merge-revives-a-deleted-finding.md) |
| check-4 | After a node's pause, a client without `revision` gets status 409 | Fixed | `CommandRevisionsTest`, `finds/operator/decisions-after-pause` | [conflict-after-a-pause](bugs/conflict-after-a-pause.md) |
| check-5 | In a rolling upgrade from `16e159c7`, 15 races were reported late, some after 485 s | Open | `bin/fault-test --scenario upgrade --decisions --events-per-second 1000 --seed 7` | One run at a load average of 130 to 196. Load is the likely cause, but is not shown to be |
| check-6 | Pools with one URL get the last pool's schema | Fixed | `ServerMonitorIT`, `finds/clients/schema-property` | [schema-of-another-pool](bugs/schema-of-another-pool.md) |
| check-7 | An oversell is only an anomaly if the Redis user may not run scripts | Fixed | `PreImageSamplerTest.refusedScriptLeavesTheTtlProbes`, `finds/clients/redis-without-scripts` | [ttl-without-scripts](bugs/ttl-without-scripts.md) |
| check-8 | An oversell, or a lost write that keeps its key's time to live, is only an anomaly if the agent cannot send `PTTL` | Open | None; `UnknownInputTest` asserts that verdict | Found by reading. A cost of the fix of proofs-13 |
| check-9 | A random Base64 header of a provider vetoes a double charge | Fixed | `DivergentRepliesTest`, `finds/slices/base64-header` | [base64-id-vetoes-a-report](bugs/base64-id-vetoes-a-report.md) |
| check-10 | A branch of the org.json parser makes an oversell an anomaly | Fixed | `ComparisonTransformerTest` | [parser-branch-is-a-reaction](bugs/parser-branch-is-a-reaction.md) |
| check-11 | An oversell is only an anomaly if its reply holds the stock, and its code branches on that number for a log line | Fixed | `RefusalByBranchTest`, `finds/slices/sold-out-log` | [log-branch-is-a-reaction](bugs/log-branch-is-a-reaction.md) |
| variations-1 | Callers multiply the schedules of a race under a lock, so correct flows are `inconclusive` | Fixed | `ScheduleSearchTest` | [calls-sorted-before-commands](bugs/calls-sorted-before-commands.md) |
| variations-2 | A double charge is only an anomaly if its loser's rollback overlaps the winner's commit | Fixed | `WitnessGateTest` | [rollback-beside-a-commit](bugs/rollback-beside-a-commit.md) |
| variations-3 | Probes fail on ids that are words, and a proxy makes each word of a path an id | Fixed | `CorpusVariationIT` | [word-ids-in-probes](bugs/word-ids-in-probes.md) |
| variations-4 | A double use is only an anomaly if its row's id is decoded from a word of the request | Open | `corpus/verify --set 8 --flows bankreturn --vary word-ids` | [irrelevant-changes](irrelevant-changes.md) |
| check-12 | A double charge is only an anomaly if its replies share a merchant's id | Fixed | `ThirdPartyRepeatTest`, `finds/slices/merchant-id` | [shared-id-is-one-receipt](bugs/shared-id-is-one-receipt.md) |
| check-13 | No test covers the choice of the leader's bulk queues, `CpuSaturation`, or the analysis backlog's bound in seconds | Open | None | [review-of-controller-tests](review-of-controller-tests.md). `BulkRoutesTest` and `CpuMeasurementTest` cover the first two. The bound in seconds remains |
| check-14 | A reader's probe that gets no response gives a false report | Fixed | `ProbeRunnerTest` | [unanswered-probe](bugs/unanswered-probe.md) |
| check-15 | A run may end while a process opens its first store connection | Fixed | `LocalTestbedIT` | [run-ends-during-a-server-start](bugs/run-ends-during-a-server-start.md) |
| check-16 | A real bug, `artworkreferences`, was refuted in one of two runs | Fixed | `AmbiguousCountersTest`, `SlowIncrementIT` | [ambiguous-counter-seed](bugs/ambiguous-counter-seed.md). The causes of the live runs are inferred |
| check-17 | At a load average near 300, late batches left 16 of 45 bugs `incomplete` | Open | `corpus/verify --set 5` | [late-seals-on-saturated-cores](bugs/late-seals-on-saturated-cores.md). Two multipliers are fixed (`TimeSlicerTest`, `EmitterSessionTest`). The CPU time of a cold start remains |
| upgrades-1 | A fixed report is reopened and posted if the callee that fixed it cannot start | Fixed | `SliceSearchTest`, `finds/rollout/callee-refused-pull`, `finds/rollout/callee-start-failure`, `finds/rollout/hung-registry` | [rerun-with-a-stubbed-callee](bugs/rerun-with-a-stubbed-callee.md) |
| upgrades-2 | Accepting one outcome marks another harm of the same run `fixed` | Fixed | `AcceptedOutcomeTest`, `finds/operator/accepted-bonus-fixes-loss` | [accepted-outcome-hides-harm](bugs/accepted-outcome-hides-harm.md) |
| upgrades-3 | An accepted outcome hides another harm of the same run from the start | Fixed | `AcceptedOutcomeTest`, `finds/operator/accepted-bonus-hides-loss` | [accepted-outcome-hides-harm](bugs/accepted-outcome-hides-harm.md) |
| upgrades-4 | The build of a stubbed callee is neither recorded nor pinned | Fixed | `BuildChoiceTest`, `finds/rollout/callee-recorded`, `finds/rollout/callee-canary` | [lost-pins](bugs/lost-pins.md) |
| upgrades-5 | Only the shown proof pins a build | Fixed | `RerunBuildsTest`, `BuildChoiceTest`, `finds/rollout/hotfix-beside-canary`, `finds/rollout/reopened-canary`, `finds/rollout/upgraded-canary` | [lost-pins](bugs/lost-pins.md) |
| upgrades-6 | A canary's return does not reopen its report | Fixed | `RerunBuildsTest`, `finds/rollout/canary-restart` | [lost-pins](bugs/lost-pins.md) |
| frameworks-1 | A cache row that expires by the database's `now()` is reported as stale for good | Fixed | `PostgresClockTest`, `OutsideWorkIT`, `finds/frameworks/expiring-row`, `finds/frameworks/swept-row` | [database-clock-stands-still](bugs/database-clock-stands-still.md) |
| frameworks-2 | A cache that a job clears by `FLUSHDB` is reported | Fixed | `IndirectRepairTest`, `ImplicitAccessIT`, `finds/frameworks/flushdb` | [repair-without-the-key](bugs/repair-without-the-key.md) |
| frameworks-3 | A cache whose keys hold a generation is reported | Fixed | `IndirectRepairTest`, `finds/frameworks/cache-generation` | [repair-without-the-key](bugs/repair-without-the-key.md) |
| frameworks-4 | A JSON `null` counts as an idempotency key | Fixed | `IdempotencyKeysTest`, `finds/frameworks/null-key` | [null-idempotency-key](bugs/null-idempotency-key.md) |
| frameworks-5 | A double charge that a list or queue of ids hands to a job is refuted | Fixed | `OutsideWorkIT`, `finds/frameworks/pending-list`, `finds/frameworks/queue-of-ids` | [work-outside-the-trace](bugs/work-outside-the-trace.md) |
| frameworks-6 | A double charge that `NOTIFY` hands over is refuted | Fixed | `OutsideWorkIT`, `finds/frameworks/pg-notify` | [work-outside-the-trace](bugs/work-outside-the-trace.md) |
| frameworks-7 | An unawaited double charge by a client without a hook is refuted | Fixed | `OutsideWorkIT`, `finds/frameworks/jetty-client`, `finds/frameworks/apache-async-client` | [work-outside-the-trace](bugs/work-outside-the-trace.md) |
| frameworks-8 | A short lease by the database's clock is `fixed` | Fixed | `OutsideWorkIT`, `finds/frameworks/database-lease` | [database-clock-stands-still](bugs/database-clock-stands-still.md) |
| frameworks-9 | An idempotency key with the database's minute or the second of `nanoTime` is `fixed` | Fixed | `OutsideWorkIT`, `RerunIT`, `finds/frameworks/database-time-key`, `finds/frameworks/nano-time-key` | [database-clock-stands-still](bugs/database-clock-stands-still.md) |
| frameworks-10 | A lock file in each instance's own directory is `fixed` | Fixed | `RerunIT`, `finds/frameworks/file-lock` | [lock-file-guards-a-rerun](bugs/lock-file-guards-a-rerun.md) |
| frameworks-11 | A double charge whose class looks harmless is only an anomaly after four minutes in the queue | Fixed | `RecheckTest`, `finds/frameworks/late-worker` | [refund-search-comes-too-late](bugs/refund-search-comes-too-late.md) |
| frameworks-12 | A double charge in a parallel stream is `inconclusive` | Fixed | `RunLogTest`, `finds/frameworks/parallel-stream` | [parallel-calls-of-one-site](bugs/parallel-calls-of-one-site.md) |
| frameworks-13 | A secret in a key of Spring's Redis cache stays in clear | Fixed | `KeyNamesTest`, `finds/frameworks/cache-key` | [cache-key-with-two-colons](bugs/cache-key-with-two-colons.md) |
| frameworks-14 | The row in PostgreSQL's error stays in clear in a response | Fixed | `FailClosedTest` | [failing-row-in-a-response](bugs/failing-row-in-a-response.md) |
| frameworks-15 | A double charge that a map hands to a job is refuted | Fixed | `OutsideWorkIT`, `finds/frameworks/pending-map` | [work-outside-the-trace](bugs/work-outside-the-trace.md). A number or a library's own structure is still not seen |
| frameworks-16 | A short lease whose end a PostgreSQL routine or view tests by `now()` is `fixed` | Fixed | `OutsideWorkIT`, `finds/frameworks/routine-lease` | [database-clock-stands-still](bugs/database-clock-stands-still.md) |
| checkouts-1 | A duplicate whose work item a job takes between the two writes is `refuted` | Fixed | `ShownHarmTest`, `finds/checkouts/merged-items` | [merged-work-items](bugs/merged-work-items.md) |
| checkouts-2 | A cancellation that overtakes its timed-out step is `refuted` | Fixed | `IssueOrderTest`, `finds/checkouts/cancellations` | [expected-order](bugs/expected-order.md) |
| checkouts-3 | A double charge through an outbox row that its own transaction deletes is `refuted` | Fixed | `OutsideWorkIT`, `finds/checkouts/log-outbox` | [work-outside-the-trace](bugs/work-outside-the-trace.md) |
| checkouts-4 | A stale or lost value is reported although a consumer or request replaces it within seconds | Fixed | `RepairingWritesTest`, `finds/checkouts/repairs` | [repair-by-a-consumer-or-request](bugs/repair-by-a-consumer-or-request.md) |
| checkouts-5 | An oversell is reported although a saga or a gateway restores the count | Fixed | `RepairingWritesTest`, `finds/checkouts/compensations` | [repair-by-a-consumer-or-request](bugs/repair-by-a-consumer-or-request.md) |
| checkouts-6 | A refund that names the order leaves its duplicate a report | Fixed | `WitnessLookupTest`, `finds/checkouts/webhook-refund` | [refund-names-the-order](bugs/refund-names-the-order.md) |
| checkouts-7 | Work that a reactive worker batches clears a double charge, and leaves a repaired cache a report | Fixed | `BackgroundSubscriptionTest`, `finds/checkouts/sink-workers` | [batching-worker](bugs/batching-worker.md) |
| checkouts-8 | The id inside a signed cookie stays in clear in its session's key | Fixed | `RedactorTest`, `finds/checkouts/secrets` | [id-inside-a-cookie](bugs/id-inside-a-cookie.md) |
| checkouts-9 | A repeated file export is `refuted` | Fixed | `OutsideWorkIT`, `finds/checkouts/file-export` | [written-file](bugs/written-file.md) |
| checkouts-10 | An oversell is reported if a later consumer compensates it without restoring the count. Found by reading | Open | None | [later-repairs](later-repairs.md) |
| overload-1 | An inconclusive recheck leaves a refunded duplicate a report | Fixed | `RecheckTest`, `finds/history/paused-recheck` | [refund-search-comes-too-late](bugs/refund-search-comes-too-late.md) |
| overload-3 | After a controller outage of over two minutes, its double charges are only anomalies | Fixed | `RetentionTest`, `finds/history/controller-outage` | [refund-search-comes-too-late](bugs/refund-search-comes-too-late.md) |
| lifecycle-1 | A triple charge is reported although both duplicates are refunded, or is an anomaly if one is | Fixed | `WitnessLookupTest`, `finds/history/refunded-triple-charge`, `finds/history/partly-refunded-triple-charge` | [refund-search-assumptions](bugs/refund-search-assumptions.md) |
| lifecycle-2 | A refunded duplicate is reported if its charges come a minute after the race | Fixed | `WitnessLookupTest`, `RecheckTest`, `finds/history/refund-of-late-charge` | [refund-search-assumptions](bugs/refund-search-assumptions.md) |
| lifecycle-3 | A fix's rollback reports a refunded duplicate | Fixed | `RecheckTest`, `finds/history/refund-then-rollback` | [refund-search-assumptions](bugs/refund-search-assumptions.md) |
| lifecycle-4 | A restarted leader forgets the gap that hides a refund | Fixed | `RecheckTest`, `finds/history/gap-then-leader-restart` | [refund-search-assumptions](bugs/refund-search-assumptions.md) |
| lifecycle-5 | A double charge stays an anomaly if its first replay falls between its two captures | Fixed | `RecheckTest`, `finds/history/staggered-captures` | [refund-search-assumptions](bugs/refund-search-assumptions.md) |
| lifecycle-6 | A refused refund withdraws the report | Fixed | `WitnessLookupTest`, `finds/history/refused-refund` | [refund-search-assumptions](bugs/refund-search-assumptions.md) |
| lifecycle-7 | A posted preview becomes an anomaly without a withdrawal post | Fixed | `ReportPreviewTest`, `finds/history/preview-then-deploy` | [refund-search-assumptions](bugs/refund-search-assumptions.md) |
| lifecycle-9 | A refunded duplicate is reported if the reply has three ids before the charge's | Fixed | `WitnessLookupTest`, `finds/history/refund-with-many-reply-ids` | [refund-search-assumptions](bugs/refund-search-assumptions.md) |
| restores-2 | After all controllers start empty, windows can be complete without the running emitters that have not reconnected | Fixed | `StoredDataTest` | [emitters-missing-from-a-restored-roster](bugs/emitters-missing-from-a-restored-roster.md) |
| restores-3 | A conflict that waits on a collector for over 105 s has no finding if that collector fails | Fixed | `BackfillTest` | [backfill-omitted-waiting-anomalies](bugs/backfill-omitted-waiting-anomalies.md) |
| restores-4 | On saturated cores, a restored node takes over two minutes to be ready, and anomalies wait for over five | Open | `bin/fault-test --scenario restores --decisions --delay-commands` on four cores | [restores-under-load](restores-under-load.md) |
| restores-1 | After 32 words in one position of a path, a race there is only an anomaly | Fixed | `LocalTestbedIT`, `finds/operator/race-after-many-words` | [generalized-endpoint](bugs/generalized-endpoint.md) |
| upgrades-7 | A double charge that waits 105 s in the queue before the switch to format 5 is only an anomaly | No possible fix | `open/operator/charge-queued-in-upgrade` | [refund-search-comes-too-late](bugs/refund-search-comes-too-late.md) |
| changes-1 | A duplicate charge that an update cancels stays a report | Fixed | `WitnessLookupTest`, `finds/changes/cancel-by-update` | [cancellation-taken-for-note](bugs/cancellation-taken-for-note.md) |
| changes-2 | A loser that `DECR == 0` identifies is reported as an oversell | Fixed | `RefusalByBranchTest`, `finds/changes/zero-wins` | [loser-of-the-last-unit](bugs/loser-of-the-last-unit.md) |
| changes-3 | A stub's decision counts as an echo of an unrelated flag | Fixed | `DivergentRepliesTest`, `finds/changes/echo-flag` | A regression since `a593721b` |
| changes-4 | One charge with two request ids is reported as a double charge | Fixed | `ThirdPartyRepeatTest`, `finds/changes/attempt-id` | [request-id-taken-for-receipt](bugs/request-id-taken-for-receipt.md) |
| changes-5 | After eight other words, a decision for one key pattern accepts the loss of another | Fixed | `OutcomeTargetTest`, `finds/changes/ninth-word` | [decision-after-the-ninth-word](bugs/decision-after-the-ninth-word.md) |
| changes-6 | A correct `INCR` lock whose loser gets status 400 is `inconclusive` | Fixed | `ShownHarmTest`, `finds/changes/counter-lock` | [spurious-rejection](bugs/spurious-rejection.md) |
| repairs-1 | An oversell has no finding if its `UPDATE` returns a subquery | Fixed | `finds/repairs/returned-subquery` | A regression of the fix for maintenance-2 |
| repairs-2 | Restocking another product by a second key makes an oversell an anomaly | Fixed | `finds/repairs/other-restock` | A regression of the fix for checkouts-4 and -5. [ordinary-write-taken-for-repair](bugs/ordinary-write-taken-for-repair.md) |
| repairs-3 | A further SQL decrement, or a script that refuses a sale, makes an oversell an anomaly | Fixed | `finds/repairs/later-writeoff`, `finds/repairs/refused-script` | A regression of the fix for checkouts-4 and -5. [ordinary-write-taken-for-repair](bugs/ordinary-write-taken-for-repair.md) |
| repairs-4 | A later deposit makes a lost debit an anomaly, if both ask one identity provider | Fixed | `finds/repairs/later-deposit` | A regression of the fix for checkouts-4 and -5. [ordinary-write-taken-for-repair](bugs/ordinary-write-taken-for-repair.md) |
| repairs-5 | The checkout of a cart that lost an item makes that loss an anomaly | Fixed | `finds/repairs/later-checkout` | A regression of the fix for checkouts-4 and -5. [ordinary-write-taken-for-repair](bugs/ordinary-write-taken-for-repair.md) |
| repairs-6 | 32 later writes of its key within `max_staleness` make an oversell an anomaly | Open | `open/repairs/busy-key` | A regression of the fix for checkouts-4 and -5. [ordinary-write-taken-for-repair](bugs/ordinary-write-taken-for-repair.md) |
| repairs-7 | Instances with default redaction keys make a race without tokens `incomplete` | Fixed | `finds/repairs/two-default-keys` | A regression of the fix for maintenance-3 |
| repairs-8 | A compensated oversell is reported if the compensating process is paused for 90 s or killed right after its write | Fixed | `RepairingWritesTest`, `finds/repairs/late-repair`, `finds/repairs/lost-repair` | [repair-in-a-gap](bugs/repair-in-a-gap.md) |
| repairs-9 | A race is reported although a recount repairs it, after a cancellation or in one SQL statement | Fixed | `PossibleRepairTest`, `finds/repairs/recounted-cancel`, `finds/repairs/sql-recount` | [unrecognized-recounts](bugs/unrecognized-recounts.md) |
| repairs-12 | An oversell is an anomaly after a restock of exactly its amount on another row, or a refused sale by `EVALSHA`. One statement that compensates two orders is not recognized | Open | None | Found by reading. [ordinary-write-taken-for-repair](bugs/ordinary-write-taken-for-repair.md) |
| repairs-13 | A stale permission cache was `benign` | Fixed | `RecoveringReaderTest` | [stale-document-with-a-right-field](bugs/stale-document-with-a-right-field.md) |
| repairs-10 | One refund search repeats for ever, so that real double charges are withdrawn | Fixed | `WitnessLookupTest` | [one-search-starves-the-others](bugs/one-search-starves-the-others.md) |
| repairs-11 | A third request's race leaves a harmless pair on a shared row `inconclusive` | Open | None | [work-outside-the-trace](bugs/work-outside-the-trace.md) |
| audit-1 | A server error that only an overlap causes is cleared if its request writes the key twice | Fixed | `ShownHarmTest` | [spurious-rejection](bugs/spurious-rejection.md) |
| audit-2 | A work item that two requests store is cleared if its job adds 1 | Fixed | `ShownHarmTest` | [merged-work-items](bugs/merged-work-items.md) |
| maintenance-1 | A lock that fails with two waiters is `fixed`, and its races are then never reported | Fixed | `IncompleteFixIT`, `FindingLifecycleTest`, `finds/maintenance/wait-without-acquiring`, `finds/maintenance/poll-then-set`, `finds/maintenance/removed-lock-entry` | [locks-that-fail-in-a-queue](bugs/locks-that-fail-in-a-queue.md) |
| maintenance-2 | An `UPDATE` that reads its own row from a snapshot is `fixed` and `refuted` | Fixed | `SqlClassifierTest`, `SqlStoreIT`, `finds/maintenance/self-join-increment`, `finds/maintenance/subquery-with-overdraft-check` | [reads-outside-the-model](bugs/reads-outside-the-model.md) |
| maintenance-3 | A rotation of `redaction.key` gives a false report | Fixed | `CandidateAssemblyTest`, `StoreIdentityTrackerTest`, `finds/maintenance/double-click-in-key-rotation`, `finds/maintenance/redaction-key-rotation` | [two-redaction-keys](bugs/two-redaction-keys.md). Races between two keys are missed, with an alert |
| maintenance-4 | An idempotency key that differs between instances is `fixed`, and its double charges are `refuted` | Fixed | `IncompleteFixIT`, `PathCoverageTest`, `finds/maintenance/key-with-local-sequence`, `finds/maintenance/key-with-port` | [keys-of-an-instance](bugs/keys-of-an-instance.md) |
| maintenance-5 | A fallback without the guard is `fixed` | Fixed | `IncompleteFixIT`, `finds/maintenance/unguarded-second-attempt`, `finds/maintenance/lock-wait-fails-open`, `finds/maintenance/stale-lock-takeover` | [locks-that-fail-in-a-queue](bugs/locks-that-fail-in-a-queue.md). A wait of over 5 s is not tested |
| maintenance-6 | A fix behind a random rollout is `fixed` | Fixed | `IncompleteFixIT`, `finds/maintenance/random-rollout` | [random-rollout](bugs/random-rollout.md) |
| promises-1 | A failover to a controller whose clock is ahead leaves a refunded duplicate a report | Fixed | `RecheckTest`, `finds/promises/failover-to-fast-clock` | [wrong-clock-after-a-restart](bugs/wrong-clock-after-a-restart.md) |
| promises-2 | A restarted collector's wrong clock counts twice, and later races have no finding | Fixed | `ClusterClockTest`, `finds/promises/restart-with-fast-clock` | [wrong-clock-after-a-restart](bugs/wrong-clock-after-a-restart.md) |
| promises-3 | A silent instance of an unrelated service leaves deep races `incomplete` if both read one key pattern | Open | `open/promises/silent-reader-of-shared-key` | [silent-reader-blocks-deep-races](bugs/silent-reader-blocks-deep-races.md) |
| promises-4 | A report's withdrawal waits behind every harmless replay | Fixed | `RecheckTest`, `finds/promises/withdrawal-behind-backlog` | [withdrawal-behind-the-backlog](bugs/withdrawal-behind-the-backlog.md) |
| stores-1 | A cache is reported although a MongoDB job's `deleteMany` or `updateMany` clears it | Fixed | `SeedingTest`, `IndirectRepairTest`, `finds/stores/mongo-delete-all`, `finds/stores/mongo-delete-old`, `finds/stores/mongo-update-all` | [unmodeled-invalidations](bugs/unmodeled-invalidations.md) |
| stores-2 | A cache is reported although `EXPIRE` invalidates it | Open | `ImplicitAccessIT` (`stores-2`), `IndirectRepairTest`, `finds/stores/expire-job`, `finds/stores/expire-hash-job`, `finds/stores/expire-consumer` | The cases pass. What remains is a consumer's or request's `EXPIRE` after a read of the key, or of over 60 s. [unmodeled-invalidations](bugs/unmodeled-invalidations.md) |
| stores-3 | A cache is reported although a request flushes it, clears it by a script or truncates it | Open | `ImplicitAccessIT` (`stores-3`), `PossibleRepairTest`, `ExampleServiceTest`, `finds/stores/requested-flush`, `finds/stores/requested-script`, `finds/stores/requested-truncate` | The cases pass. What remains is a script that computes its pattern from an argument. [unmodeled-invalidations](bugs/unmodeled-invalidations.md) |
| stores-4 | `TRUNCATE a, b` clears only `a` | Fixed | `SqlClassifierTest`, `finds/stores/truncate-list` | [unmodeled-invalidations](bugs/unmodeled-invalidations.md) |
| stores-5 | A cache is reported although a job swaps its table | Fixed | `SqlClassifierTest`, `finds/stores/table-swap`, `finds/stores/table-rename` | [unmodeled-invalidations](bugs/unmodeled-invalidations.md) |
| stores-6 | A job with a `LIMIT` and a backlog makes a stale cache `benign` | Open | `IndirectRepairTest` (`stores-6`), `finds/stores/limited-job`, `finds/stores/limited-job-mariadb` | The cases give an anomaly. What remains is a limit in the job's own loop, on another table, by `setMaxRows` or by one page of `SCAN`. [job-with-a-backlog](bugs/job-with-a-backlog.md) |
| stores-7 | A lost debit is only an anomaly if its `UPDATE` then increments another column | Fixed | `LostDebitTest`, `finds/stores/increment-beside-write` | [lost-debit-without-a-report](bugs/lost-debit-without-a-report.md) |
| stores-8 | A lost debit by a unique column other than the primary key is only an anomaly | Fixed | `LostDebitTest`, `finds/stores/natural-key` | [lost-debit-without-a-report](bugs/lost-debit-without-a-report.md) |
| stores-9 | A lost debit that reads by `findOneAndUpdate` with `$setOnInsert` is only an anomaly | Fixed | `MongoClassifierTest`, `finds/stores/get-or-create` | [lost-debit-without-a-report](bugs/lost-debit-without-a-report.md) |
| stores-10 | An oversell whose guarded `UPDATE` has its count ignored is only an anomaly | Open | `open/stores/ignored-guard` | [lost-debit-without-a-report](bugs/lost-debit-without-a-report.md) |
| stores-11 | An oversell whose check is in a query's filter is `inconclusive` | Open | `open/stores/check-in-filter` | [lost-debit-without-a-report](bugs/lost-debit-without-a-report.md) |
| stores-12 | An oversell that checks by one unique column and writes by another is `inconclusive` | Open | `open/stores/two-columns` | [lost-debit-without-a-report](bugs/lost-debit-without-a-report.md) |
| stores-13 | A named secret stays in clear in a hash tag, a hash's field, an `hstore`, a table function, a CTE, a cipher call, a JSON search or an array filter | Fixed | `SecretsInKeysTest`, `SqlRedactionTest`, `MongoRedactionTest`, `finds/stores/leaks` | [secrets-behind-an-indirect-name](bugs/secrets-behind-an-indirect-name.md) |
| releases-1 | A `decisions:` entry without `targets` does not override a stored decision | Fixed | `EarlierOutcomeKeyTest.entryWithoutTargetsOverridesAStoredDecision` | [outcome-keys-without-targets](bugs/outcome-keys-without-targets.md) |
| releases-2 | An `outcome_id` that `16e159c7` posted gets 404 after the upgrade and a replay | Fixed | `EarlierOutcomeKeyTest.earlierIdDecidesOnlyItsOwnReportAfterAReplay` | [outcome-keys-without-targets](bugs/outcome-keys-without-targets.md) |
| releases-3 | A new decision on a report of `16e159c7` silences double charges at another host | Open | `EarlierOutcomeKeyTest` (`unnamed-target`) | [outcome-keys-without-targets](bugs/outcome-keys-without-targets.md). Fixed if the report's text names the host, as a double charge's does. Otherwise the decision covers every host and key word |
| releases-4 | An accepted oversell is `confirmed` again through its side effect | Fixed | `AcceptedOutcomeTest.acceptedOversellIsNoProofOfAnotherDifference` | [accepted-oversell-proves-a-side-effect](bugs/accepted-oversell-proves-a-side-effect.md) |
| check-20 | `inspect` leaves Base64 around forms, multipart bodies and plain text encoded | Fixed | `BundleContentTest` | [inspect-left-base64-encoded](bugs/inspect-left-base64-encoded.md) |
| check-21 | Unexplained: `ReleaseArchiveIT` failed once in a full run | Open | None | Its log was not kept, and about 30 later runs of it and of the demo passed. The demo's rerun of the fix may have exceeded its 240 s, as a tester saw under load before [random-branch-in-every-rerun](bugs/random-branch-in-every-rerun.md) was fixed. Or another process took a port that `bin/fleet plan` releases before `run` binds it |
| check-22 | `inspect` leaves Base64 of JSON encoded after a slash or a hyphen | Fixed | `BundleContentTest` | A regression of the fix for check-20. [inspect-left-base64-encoded](bugs/inspect-left-base64-encoded.md) |
| check-23 | A refunded duplicate stays a report if a collector with a wrong clock restarts beside an absent one | Fixed | `ClusterClockTest`, `finds/promises/refund-beside-fast-collector` | [wrong-clock-after-a-restart](bugs/wrong-clock-after-a-restart.md) |
| check-24 | An instance that starts during that restart takes the wrong time, and later races have no finding | Fixed | `ClusterClockTest`, `finds/promises/deploy-beside-fast-collector` | [wrong-clock-after-a-restart](bugs/wrong-clock-after-a-restart.md) |
| check-25 | A stale cache is only an anomaly beside an unrelated cleanup script without arguments, or a refreshed expiry | Open | `open/stores/unrelated-script`, `open/stores/refreshed-expiry` | A regression of the fix for stores-2 and -3. [unrelated-clear-vetoes-a-report](bugs/unrelated-clear-vetoes-a-report.md) |
| check-26 | An accepted oversell covers an overdrawn wallet or a coupon's second use in the same race | Open | `open/stores/accepted-oversell` | [accepted-oversell-covers-a-second-harm](bugs/accepted-oversell-covers-a-second-harm.md) |
| check-27 | A correct cache whose reader bypasses a stale copy is reported | Fixed | `RecoveringReaderTest`, `finds/stores/bypassed-copy` | A regression of the fix for repairs-13. [stale-document-with-a-right-field](bugs/stale-document-with-a-right-field.md) |
| check-28 | A token of under 20 characters, or a UUID, stays in clear as a field of a Redis hash | Open | None | What the fix for stores-13 leaves. [secrets-behind-an-indirect-name](bugs/secrets-behind-an-indirect-name.md) |
| check-29 | A transaction whose blocked `DELETE` misses the other's inserts is `refuted` | Fixed | `OutsideOrderTest` | [blocked-statement-taken-for-later](bugs/blocked-statement-taken-for-later.md) |
| check-30 | An `UPDATE` that pages by `OFFSET` beside an insert is `refuted` | Open | `corpus/verify --set 9 --flows pagedincrease` | [Blind set 9](blind-set-9.md#first-score). Not examined |
| check-31 | A leader that is cut off answers with a stale list for seconds | Open | None | [stale-read-of-a-cut-off-leader](bugs/stale-read-of-a-cut-off-leader.md) |

## Leads

These are suspicions from reading the code, or single observations without a control. None is counted above.

| Area | Lead |
|---|---|
| Clocks | Double charges through a caller whose clock is 200 s ahead, before it has reached a collector, were `incomplete` without a named emitter (`unsynchronized-caller` of `cases/finds/history`, one run) |
| Clocks | A new leader commits its own time for 3 s. If that is hours ahead, `ClassHistory.lastReplayMillis` should postpone a class's next replay as long |
| Clocks | An emitter whose first probe reaches a wrong collector that has agreed by timeout (`ClusterClock`) takes its time, and cannot go back. After check-24, that should need a collector that reaches no peer, or only one for ten minutes |
| Findings | An `incomplete` finding of two slow requests has no `resources`, so it names no key (three runs) |
| Findings | A `refuted` finding was `incomplete` for 5 s after a collector's restart, and named acknowledged batches as missing (once) |
| Collectors | Repairs slow to a quarter on busy collectors (`Replicator`), which could explain W23 |
| Collectors | All collectors run `ExampleRepair` together every two minutes, which doubles their CPU |
| Collectors | With two copies and 21 collectors on saturated cores, resent copies took over and batches were refused (once). Compare core-10 |
| Reruns | A `fixed` report's signatures lose their queued jobs, which may hold another caller's race until that recurs (`ReplayTransitions.completeRerun`) |
| Reruns | A later export of a report replaces the start-up calls of its earlier bundle (`StartupCallFiles`) |
| Kafka | A real double charge after `max.poll.interval.ms` was `inconclusive` and blamed a lock (`rebalance-charge` of `cases/finds/messaging`, one run) |
| Kafka | A correct listener with `Acknowledgment.nack(Duration)` got an anomaly with a balance that production never kept (`spring-nack`, two runs) |
| Kafka | A correct `@RetryableTopic` listener was `inconclusive`, because the checker rejected the schedule (`spring-retry-topic`, one run) |
| Kafka | A record's key such as `user:7:password` does not name its value for redaction, unlike a Redis key (once) |
| Kafka | Each buffered send keeps a `Send` outside the budget, so a large `buffer.memory` should exceed 32 MiB |
| gRPC | A lost update in a channel's retried attempts was `inconclusive` and blamed a lock (`retried-race`, one run) |
| MongoDB | After a password rotation, `SchemaReader` should fail one login each minute, and discard the indexes that it knew |
| Stores | Two databases behind one address may share an identity, and `ServerIdentity` keeps only one former id |
| Restores | If a backup copies `sm` before `current` and a snapshot falls between them, `LogGap` may detach the whole log, and the restore silently returns to the older snapshot |
| Restores | Missing reader examples may turn a `benign` finding into a report, and a collector's backoff may delay a race that recurs |
| Images | One thread refreshes all tags, so a silent registry delays healthy ones. Over the cache's limit, one slow pull holds the eviction lock against all others |
| Credentials | `peer.token` and `emitter.token` have no rolling rotation, and nothing warns before the certificate expires |
| Verdicts | Stubs ignore request headers, and `CallArguments.maskIds` takes any `INCR` result for an id |
| Verdicts | A correct index whose reader verifies each entry was reported. Its flow was kept back |
| Verdicts | A request that overwrites its own message's consumer on a `business` key was only an anomaly, in an order that production had not run (once) |
| Redaction | In malformed JSON, the pass that replaces known secrets misses a value that `16e159c7` replaced, so a copy without its name might stay in clear ([review](review-of-agent-tests.md#the-redaction-digest)) |
| Agent | An `@After` advice with both `@Thrown` and arguments gives a `VerifyError` beside a `skipBody` advice |
| Collectors | Recovery after a cut-off took 20, 27 and 29 s in the failover benchmark, against 22 s three times on `16e159c7` |
| Sandbox | A start fails with "Can't open overlay source" if an entry of `/tmp` vanishes after the mount plan has listed it, also on `16e159c7` |
| Refunds | `LaterCallService` calls a search complete after ten minutes although an emitter is silent. Its one thread may outlast the log's retention in a wave of over 1,000 candidates |
| Collectors | An abandoned heartbeat lingers for 10 s, and may deliver old registrations or retirements out of order |
| Restores | A backup whose voters have all been replaced is merged into its own history, and may revive a decision that was undone before format 5 |
| Stores | With a replica as the first host of a MySQL URL, the agent may log in once a second for good |
| Verdicts | The lost update of `schema-property` in `cases/finds/clients` is only an anomaly, even on a `business` key and on `16e159c7` |
| Verdicts | Parsers that `CodeOwner` lacks, such as fastjson or Moshi, should act as in check-10. A header that names its host in words, or has unpadded Base64, should veto a report as in check-9 |
| Verdicts | `IdempotencyKeys` joins nested matches in order, so a reordered batch may be a false report. Hosts that differ only in digits share their keys, so a double charge at two providers may be refuted |
| Faults | Five of 15 fault scenarios failed on eight shared cores, one with an acknowledged race that had no finding. All passed with the same seeds on cores of their own |

The testers did not run these:

- A lagging or retrying consumer with RabbitMQ, Redis streams, a `business` key or a redeployment, a handler that alone takes over 5 s, and a timed-out call whose callee starts over 5 s later.
- OpenTelemetry's agent before Raceproof's or with an exporter, gRPC metadata near 8 KiB, and Spring Boot's web, JPA and security layers beside Kafka.
- Rolling deploys of over four instances, and `streaming-pollers` of `cases/finds/history`.
