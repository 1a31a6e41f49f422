# Review of changed tests

The reviewer, a model, had written none of the product or its tests. The question for each test was whether it is as strict as before its change,
or follows a change of behavior that a journal explains. The ids T3 to T16 name changes up to 79ac6e69. All runs shared 32 cores with a load average of 130 to 400.

## Pruning

With `-Dpruning.seedCount=6000`, `PruningTest` and `ArrivalOrderTest` passed seeds 0 to 5,999 at c3d7ece6. `PruningTest`'s reference, generator and assertions are
those of 79ac6e69, line for line. Its shard also gets the new lateness limit. `ArrivalOrderTest` is new, and has a reference of its own that adds increments and appends.

## Changes up to 79ac6e69

| Id | Test | Verdict | Restored |
|---|---|---|---|
| T3 | `OverloadTest` ran only seed 1 | Loose. Seeds 1 to 8 fail 11 of 40 cases: 7 in the recovery of a saturated CPU, and 4 with no complete candidate from a later slice. None fails a throughput bound | Seeds 2 to 8, as the known bug P9. The bounds of 70% and 55% still guard only against regressions |
| T4 | The simulation exempted races near a double loss | It hid a bug | By [its fix](bugs/L2.md). No race is exempt |
| T5 | The leak search ignored a PIN inside any run of 13 digits | Too wide. The cause is plausible: one run's files held about 20,000 sequences of 8 digits in such runs | Only one such match is ignored, and only among 50 or more long numbers. `DecodedTextTest` shows both sides |
| T6 | `BrokerContract` accepted any four letters for `card=` | Right for a bundle, but nothing checked that the agent keeps the name | The collectors' stored events must have `card=` with a token, and neither secret |
| T7 | `ProcessReuseIT` expected 1 process start instead of 7 | Right for a sequence, which is noise. But no test counted the fresh processes any more | A service that remembers its requests must be confirmed, with at least 7 starts |
| T8 | `SqlReplayIT` declares five unread rows | Deliberate: they differ from the three remarks only in names and values, so no experiment separates them | Nothing. The README's known issues name the lost recall |
| T8 | `RedisReplayIT` accepts one report for two subscribers | Right, but the change let any scenarios of any `ScenarioContract` share a report | Only scenarios that share their faulty lines may |
| T10 | The recorded corpus omits flows with a wrong verdict | Loose | Sets 2 and 3 now have every bug, and a bug that is still undecided must not be cleared. Sets 1, 4 and 5 have no recording |
| T11 | The privacy samples expected two wrong results | Pinned bugs | By their fixes: the `INSERT` is hidden, and `ski_pass` is kept |
| T12 | The fault test's exemptions in a4446aa0 | Sound, by reading: each change narrows an exemption or adds a rule | Nothing. The rule on restored copies has still not run against a build without its fix |
| T13 | The fault test's workload in 17e7049 | Sound for its purpose: each race needs a signature of its own. The limit of 1,200 s stays, because the agent keeps 1,024 first path segments | The scenario `controllers` now changes the voters. Drains are still never prolonged, and power losses are still simulated |
| T14 | The simulation was not repeated after its last fix | Seed 3169 and seeds 0 to 399 pass in both modes, without T4's exemption | Nothing. 10,000 histories were not run |
| T15 | The fleet's `CORRECT`, `AT_MOST_LOW` and `CONFIRMED` | Never loosened: the history has no weakened label or rule. `CORRECT` still accepts `inconclusive`, which the score counts separately | Nothing |
| T16 | The seat flow counts free seats | It dropped a real race that ends `inconclusive` | `OverwrittenSeatTest`, a model of the first form, as a known bug |
| T16 | `earlyeviction`'s audit accepts an empty cache | Stricter: the flow is a bug, so it must violate the audit | |
| T16 | Safety cases of 30 MiB and 2,000 levels | Sound: with 40 MiB and 5,000 levels, the service fails without the agent too | |
| T16 | `full-heap` tolerates errors while the heap is full | Loose, although one run had no such error in any mode | Nothing: any thread's allocation can cause one, so the assertion would depend on timing |

## Changes since 79ac6e69

| Test | Verdict | Restored |
|---|---|---|
| `PrivacyIT` | It [searched deleted logs](bugs/privacy-test-retention.md). Its only literal in an `INSERT` with a column list had become positional | It reads the logs in time, and has such a sample |
| `FidelityIT` accepted any reason with "settings" | Its first expectation was wrong for `unwatched`, whose sandbox adds a command and omits none. The replacement was too wide | Each scenario needs its own reason |
| `BuildFingerprintsTest` renamed a file instead of overwriting it | One case had replaced the other | Both |
| `RemedyTest` replaced a test of `ClearanceTest` | Wider, but a `bookkeeping` remedy only had to remove its own question | If it is the only printed declaration, it must clear every interleaving |
| The case `expiresale` left the open groups with a declaration | Without one, the race is still `inconclusive` | It is also in `open/undecided` |
| `FindingLifecycleTest`: a confirmed class, not signature, is only counted | [Deliberate](bugs/misses-7.md). `ReportSamplingTest` asserts the opposite of both removed checks | |
| `FindingLifecycleTest`, `ReplaySchedulingTest`: a witness after a deletion is recent | [Deliberate](bugs/guards-5.md), and a new test has the old witness | |
| `BacklogTest`, `ReplaySchedulingTest`: larger queue, recent witnesses | [Deliberate](bugs/L3.md) | |
| `FleetAuditIT`: up to 8 trials of a hot row | [Sound](bugs/hot-row-overlap.md): the audit is unchanged, and other flows were already extended until their first harm | |
| `ModuleBoundariesIT` exempts one package | [Deliberate](bugs/guards-1.md). `replay.redact` imports three classes of the agent | |
| `SchedulerTest` expects the step limit's message | The test was new, and [its fix was undone](bugs/guards-6.md). `open/undecided` asserts the right behavior | |
| `RejectedRequestsTest` doubts a 409 | [Deliberate](bugs/lifecycle-5.md) | |
| `HiddenAmountTest` uses two orders | [Deliberate](bugs/double-click.md): one order that is sent twice is now reported | |
| The case of a variant during a rolling upgrade | [Deliberate](bugs/upgrade-loses-variant.md): the old format proves no such variant | |
| `RedactionDigestTest` has a new digest | It came with new redaction rules. The outputs were not compared | |
| `SqlClassifierTest`, `RecordingContract`, `ApiServerTest`, `StateDeterminismTest`, `StateMigrationTest`, `MembershipTest`, `BundleFileTest` | As strict: exact expectations of new accesses, formats and clocks | |
| `ScheduleSearchTest`, the broker scenarios, `RedissonIT`, `ConcurrencyIT`, `AgentLifecycleIT` | Stricter: more inputs | |

## Changes since 05a2366a

A second reviewer, also a model, read these changes and did not rerun them.

| Test | Verdict |
|---|---|
| `BacklogTest`, `ReplaySchedulingTest`: 512 large jobs, and a submitted witness is queued | [Deliberate](bugs/L3.md). The counts stay exact, and shed classes must now be `incomplete` |
| `ConstraintContract` requires a copy after `SELECT *` too | The old expectation [pinned a false report](bugs/W12.md) |
| `CoverageIT` tolerates batches that "did not arrive" | [The old test was wrong](bugs/coverage-test-backlog.md). Only overdue batches after the last decided second are exempt, and the defect must be gone at the end |
| `EmitterSessionTest`: the gap comes after 60 s, not 5 s | It follows the longer hold, and now also forbids an early gap. Another test keeps the bound of 5 s |
| `MembershipTest` sends statuses while it waits for a purge | [Deliberate](bugs/purged-emitter.md), with the same 610 s and assertions |
| `StateMigrationTest` expects `inventory` as replicated | As strict: all stored parts are still compared, and the new field exactly |
| `ModuleBoundariesIT` lets the oracle and the checker share `invariant` | As strict: the module may do no I/O either. But an error in that evaluator would affect both |
| `AllPairsReference` counts an increment at another site as a check | [Stricter](bugs/increment-result.md): fewer pairs may be pruned |
| `ApiServerTest` and `WebhookSenderTest` wait for state format 3 | Sound: their new cases need it, and `AnnouncementsTest` covers the earlier format |
| The case of a recurrence after a deletion uses `gk` instead of `gi` | The old case was wrong: the harness has no word `gi` |
| `ApiServerTest` expects a proof that is marked as redacted | As strict: still an equality |
| `RerunIT` accepts two exit statuses for `backoff` | A new case, which never accepts "fixed" |
| `ToleratedRaceTest` reports a duplicate that only a page lists | Deliberate. The doubted case remains, with a consumer |
| `HiddenAmountTest`, `FidelityIT`, `PrivacyIT` | As reviewed above |

The other changes since 79ac6e69 add tests or change helpers.

## Changes up to 6ea515db

A third reviewer, also a model and the author of none of these changes, read the diffs and did not rerun them. Each of T3 to T8 and T10 to T16 has a verdict above.
The first six rows cover the changes since 79ac6e69, and the others those since c1c7ddc5.

| Test | Verdict |
|---|---|
| `RabbitScenarios` | Stricter: two more twins. The earlier queues keep their consumers, prefetch count and acknowledgements |
| `SilenceAnnouncerTest` | Stricter: the old test keeps its assertions, and a new one has a slow clock |
| `RaftCluster` | As strict: the same timeouts, with helpers for joining nodes and erasure |
| `PromiseChecker` | Stricter: no race is exempt after a double loss |
| `FaultInjector` | As strict: the same faults. It no longer records that exemption |
| `CallPathIT` | Stricter: the same JVM options, and a test of retransformation |
| `IntroducedStateTest` | [Deliberate](bugs/column-default.md): the flag is now necessary, not sufficient. Four rows keep their results, the fifth had pinned the bug, and one is new |
| `ConstraintContract` | Unchanged since c1c7ddc5, which only formatted it |
| `AllPairsReference` | Stricter: fewer pairs may be pruned. But it calls the product's `Increment.mayDecide`, so it cannot detect an error there |
| `CheckedIncrementTest` | [Stricter](bugs/increment-result.md): another amount at one site now needs a witness. Equal amounts and other fields must still have none |
| `EndpointTreeTest`, `HotKeyBacklogTest`, `FidelityTest`, `ToleratedRaceTest`, `SchemaChangesTest`, `SqlFixRerunIT`, `RerunIT`, `ConcurrencyIT`, `AccessControlTest` | Stricter: all earlier inputs and expectations remain. The new known bugs have rows in the README |
| `SeedInstantsTest` | As strict: its helper parses a template and reports one updated row, with the same expectations |
| `ExpiringDataTest`, `StaleAnswerTest` | Stricter: the charged bid and the unchecked booking must now be reported. New scenarios take over their earlier assertions |
| `ModelClient`, `ModelLaboratory`, `ModelScenario` | As strict: steps differ only inside the new locked sections |
| The cases `shifts`, `callee-delay`, `lambda-renumbering`, `sql-fix-matrix`, `bookkeeping-other-key` | As strict: a new column, a renamed handler, other block markers, one more wrong fix, and an extracted function |
| The cases `handoff_scheduled`, `youngindex`, `postgres_young_index` | Stricter: they left the open groups |

The other changes in this range only add tests. The reviewer also compared `cases/` with the testers' originals: the groups, the Python files, and the Java files by token.
Every original case is still in a group.

| Difference | Verdict | Restored |
|---|---|---|
| With `--old-product`, the operator harness compared only a candidate's traces | Loose: an upgrade could change the witness unnoticed | It compares the whole candidate, with an empty default for `omissions`. `rolling-survey` passed that check after each of its four upgrades, and was stopped before its final reruns |
| `alarms` omitted `youngindex` from `all` | Loose: it ran only alone, without the load of the other flows | By 409db34c |
| `removed-repair` and incidents 11 and 23 moved to `open/undecided` | Declared, with the same criteria. But an open group passes on any verdict, so a wrong clearance there goes unnoticed | |
| `timedout` no longer passes by being uncleared | Stricter | |

## Changes up to 31fffd1f

A fourth reviewer, also a model and the author of none of these changes, read the diffs since 6ea515db. It ran only the unit tests that it changed.

| Test | Verdict | Restored |
|---|---|---|
| `LockedStepsTest` | Loose: a product of two drawn numbers replaced their sum | Both are tested, and pass |
| `StaleAnswerTest` | Loose: an [undone fix](bugs/unapplied-write.md) removed the test that the unchecked booking is reported without a declaration | As the known bug `stale-answers` |
| `AllPairsReference` | Stricter: reordered appends need a witness | |
| `AbsentCalleeTest` | Stricter: the wider exclusion covers only two new replies, which have their own test | |
| `alarms/young-index` | As strict: it is judged after a retry, and `alarms/core` now runs the case without one | |
| `secret_slow_code`, `largerow`, `handoff_super`, `handoff_peek`, `handoff_netty`, `repeatedwork` | Stricter: they left the open groups | |
| `open/row-lock` | As strict: `guard/ordinary` still runs the same command and must pass | |
| The operator harness, `mixed-agents-mariadb` | Stricter: whole candidates are compared, and a new open case accepts no alert | |
| `SqlFixRerunIT`, `ConcurrencyIT`, `ProtobufMessagesTest` and their applications | Stricter: all earlier inputs and expectations remain | |
| `ExitWaitIT`, `ExampleServiceTest`, `ReplicatedBlobStoreTest`, `EmitterSessionTest`, `SilenceAnnouncerTest`, `TestLeader`, `TraceBuilder` | As strict: helpers were extracted or gained parameters, with the earlier values | |

The other changes in this range only add tests. The reviewer also checked three rules, and saw a new test fail on a mutation of each.

| Rule | Verdict |
|---|---|
| `Increment.mayDecide` | `AllPairsReference` now states the rule itself. No generated request repeats a site, so none had reached it. Nine cases in `ArrivalOrderTest` do |
| `Seal.getDueMicros` (f94c169c) | It cannot complete a window that lacks an event: unsealed time and missing batches still count from the access's start. `SealAggregatorTest` loses or delays each batch that lists or holds the access. But it narrows "late": a listed access can be reported up to 60 s after its window's deadline. Past 21 s, pruning may miss its partner although the window is complete. The manual now says both |
| `NoiseMask` (f67df9da) | Accepted, with `NoiseMaskTest`: a timestamp's date is compared although its time varies. From reading, not reproduced: with a database's real clock, midnight between the serial runs and the others looks like a difference. The checker may then reject a true proof, or miss that a serial order has the suspect's outcome |

## Changes up to 62bd80d4

A fifth reviewer, also a model and the author of none of these changes, read the diffs since 31fffd1f. It ran no tests.

| Test | Verdict |
|---|---|
| `SeedScenarios.claimOnce` | As strict in its assertions: the second check still follows the first by 1 s, production refuses no insert, and all three verdicts are required. The failure's cause is unproven: see below |
| `AllPairsReference` | Stricter: it states the same rule as `Increment.mayDecide` without calling it |
| `ConcurrencyIT`, `ConcurrencyApp`, `SocketStateApp`, `LockedStepsTest` | Stricter: all earlier inputs and expectations remain |
| The lifecycle cases' `Accounts` | As strict: only builds with the new feature `exempt-tier` take the added lock |
| `cases/groups.tsv`, `@KnownBug` | As strict: only new cases and tests are expected to fail |

The other changes in this range only add tests.

The old `claimOnce` was wrong: nothing made its requests overlap, and without overlap a write and a later read are no conflict.
But the failed run's stored traces neither confirm nor refute [that explanation](bugs/seed-verdict-overlap.md):

- `late` had no finding in any state. Its second request is stored, and its first is not.
- The second started 46 ms after the preceding step's last delivery, so the first had about that long to connect, read and insert.
  The two other pairs' first requests took 69 and 99 ms. One request had connected and read after 29 ms, so 46 ms is possible.
- From reading, `late` also wrote during or just after the first catalog read that could see its new index. The added 500 ms moves the write away from that read.
  No path from that read to a lost conflict was found, but the test would no longer show one.

So a missed conflict in the product is not excluded. To decide it, repeat the old timing under load with a barrier at the start of both handlers.

## Changes up to c8b52708

A sixth reviewer, a model and the author of none of these changes, read the diffs since 62bd80d4. It ran only `GeneratedIdTest`.

| Test | Verdict |
|---|---|
| `GeneratedIdTest` | Loose: after a [deliberate change](bugs/masked-differences.md), it no longer required the report without a declaration. **Restored** as the known bug `undecided` |
| `RedactionDigestTest` | A new digest, which came with new redaction rules. Its author counted 17 differences in 80,000 values. The reviewer did not compare the outputs |
| `RecordsTest`, `RedactorTest` | [Deliberate](bugs/delivery-secrets.md): the same expectations, but one redactor now serves the message and its delivery. They no longer test the handover between the two |
| `SchemaChangesTest` | As strict: the fakes also answer the new completion query. A missing or late completion has its own tests |
| `RecoveringReaderTest`, `ProofCheckerTest` | Stricter: former known bugs must pass. `P12` now marks a new test |
| `SqlClassifierTest` | As strict: `MERGE` also reads, and the lists stay exact |
| `ModelClient` | As strict: the same update also returns its row count |
| `TraceBuilder` | As strict: a new method, and the reply `[]` has no element instead of an empty one |
| `SqlTopologyIT`, three harnesses in `cases/` | As strict: each MariaDB gets [its own `tmpdir`](bugs/shared-tmpdir.md). No assertion or timeout changed |
| `ArrivalOrderTest`, `SqlFixRerunIT`, `RerunIT`, the restore cases | Stricter: all earlier inputs and expectations remain |
| `LateAndReplayedConflictTest`, `ExitWaitIT`, `EmitterSessionTest`, `ExampleRenamingTest`, `SeedInstantsTest`, `PreImageSamplerTest`, `RecordingClient` | As strict: helpers were extracted or their parameters changed, with the earlier values |
| The cases `youngindex`, `merge_duplicate`, `exempt-tier`, `synchronized-fix` | As strict, in the same way |
| `cases/groups.tsv` | Stricter: cases left the open groups, and only new ones entered. `cleared/subquery` now requires a report |
| `DecodedText` | Stricter. Its only change since 79ac6e69 is T5's restoration (eb5356b2), which replaced 11 lines by 26. Every decoder and caller remains |

The other changes in this range only add tests.

## Changes up to 06eb342d

A reviewer, a model and the author of none of these changes, read the diffs since c8b52708, and 36c9d4dd, which the previous section omits. It ran no tests.

| Test | Verdict |
|---|---|
| `ClusterObserver`, `FindingSampler` (36c9d4dd) | Slightly looser, and [accepted](bugs/C2.md). A `pending` or `inconclusive` signature can be absent from one sample unnoticed, if a listed group still names its resources. It is never carried twice, so a lasting loss shows unless it starts in the last sample. A report is never carried |
| `DuplicateLeftoverTest` | Looser, and [deliberate](bugs/duplicate-leftover.md): the double refund must be reported only on a key declared `business`. Otherwise one run must be undecided and none harmful. The README lists the miss under `undecided`, but at this commit no `@KnownBug` keeps the old expectation, unlike in `GeneratedIdTest` |
| `AtomicOutcomeTest` | Stricter: two new flows. The ten earlier ones keep their code paths and expectations |
| `SeedingContract` | Stricter: one new statement with `FOR UPDATE`, under the same assertion |
| `cases/alarms` | As strict: only new flows use the new declarations, `RECALL_CASES` and the new entries of `OPEN_CASES` |
| `cases/operator` | As strict: helpers were extracted with the earlier values. No earlier case deposits the delayed amount, 31 |
| `rerun_on_two_instances` | As strict: two warm-up requests on other cards follow the verdict. The lost update is still required |
| `LargeTableCase` | As strict: the same 600,000 rows are inserted once, before the first traffic |
| `cases/groups.tsv` | As strict: only new cases entered the open groups |

## Fault tests from 3e4ec1ee to 0e8ab93f

A reviewer, a model and the author of none of these changes, read the diffs. It ran none of these tests.

| Test | Verdict |
|---|---|
| `check_copies` in `cases/history` (I1) | Stricter, with one justified exception. A copy now needs a valid checksum, and a corruption exempts only the batches whose records it overwrote, where it exempted all earlier ones. The exception is a record overwritten between its write and its acknowledgement, for which the old check blamed the product. Such a batch needs one copy for 30 s, then two. The random draws keep their order |
| The same, after two faults | Wider than needed, but it covers only overwritten records: any second loss of data within 30 s exempts them for good, also one on a node without their other copy |
| `zone_cases.py`, `ZoneTest`, `ScrubTest` | New. `check_zones` also fails if no batch was acknowledged |
| `SimulatedCollector.createWorker` | As strict: the earlier workers draw the same delays, so each seed keeps its history. The scrubber's fixed delay was chosen after a drawn one made `OverloadTest` fail on seed 1. That avoids a failing history and fixes nothing: the failure is [P9](bugs/P9.md), which has its own expected failure. No seed varies the scrubber's timing |
| `Simulation`, `SimulatedCluster`, `SimulatedDisk`, `SimulatedEmitter` | As strict. The collector count is now drawn before `Workload` is constructed, which draws nothing |
| `ConflictCheck` | As strict: an `anomaly` was `confirmed` or `inconclusive`, and both counted as verdicts. Missing events forbid it too, and a planted race still needs `confirmed` |
| `RaceDriver` (395141fa), read by another model that did not write it | As strict. The configuration declares the balances `business`, so that their lost writes are reports under the closed list of proofs. The workload, timing, limits and the demand for `confirmed` are unchanged |

## Changes from 1ed453c0 to 7182d317

A reviewer, a model and the author of none of these changes, read the diffs below. It ran none of these tests.

| Test | Verdict |
|---|---|
| `OverloadTest` | Stricter: seeds 2 to 8 must now pass, under the same loads and throughput bounds. "No refusal" replaces "some refusal", which follows [credits](overload.md), and a new test has the refusals of earlier emitters |
| `SimulatedCollector` | As strict, with a gap: the new analysis worker has no delay in `createWorker`, so no seed varies its timing |
| `SimulatedEmitter`, `History`, `RecordingProxy` | As strict: they gain the earlier protocol, a count of timely bytes and the credit flag |
| `SamplingPolicyTest`, deleted | Sound: its subject, `isMostTrafficOld`, is gone. The new policy has no unit test in `collector.ingest`; the simulation exercises it |
| `EmitterSessionTest` | As strict: still exactly 20 gaps, each of them now wholly outside the slice |
| `ReplaySchedulingTest` | Looser, and [deliberate](replay-queue.md): the limit on large jobs was removed, and with it the assertion that they leave a slot for a small job |
| `BacklogTest`, `Samples`, `CandidateAssemblerTest`, `OfferBacklogTest`, `FrameReaderTest`, `ReportFormatTest`, `SilenceAnnouncerTest`, `ProcessReuseIT`, `CounterAttemptsTest`, `ModelClient` | As strict: new parameters or sample values, and the same assertions |
| `WebhookSenderTest` | Slightly looser: the withdrawal's test checks a callback, where it checked the call of `markAnnounced` |
| `RecordedCorpusTest` | Looser, with a [sound reason](closed-proofs.md): set 4 needs 26 proofs instead of 27, the cost of fixing a false report |
| `ModuleBoundariesIT` | Stricter: the exemption for `replay.redact` is gone |
| `SlicedCheckoutIT` (41f89b76) | **Looser, without a stated reason.** An oversell replaced the lost update below a long chain, where it could have been added. Only the case `deeplostdebit` remains for a deep lost update. The bundle's three live services instead of one follow the design, and `chain-forced` is a new negative case. But that case has only to be unconfirmed, which also holds if it has no finding |
| `cases/groups.tsv` | Stricter: one case left the open groups, and only new ones entered |

### Benchmarks and figures

| Subject | Verdict |
|---|---|
| `Rounds` | All variants get the same pinning, forks and discarded rounds. Events that are dropped during the warm-up no longer fail the run |
| `HotKeyCommand` | It now subtracts the heap that remains without the shard, so its bytes per access are not comparable with earlier ones |
| `IngestCommand`, `Traffic`, `BatchCycle`, `PlantedConflicts` | The default traffic is unchanged. The manual states the unequal warm-ups, and that Kafka fell behind in two of three runs |
| Overload figures | The manual omitted the worst of the journal's three real runs, and the periods without a found conflict. **Both were added.** Its simulated ranges differ from the journal's last row by up to 3 points |
| Corpus scores | The manual's table predates 39409b47, which costs set 4 one recorded proof |

### Isolation

| Check | Result |
|---|---|
| Seven layers through `Layer` and `RootFileSystem`: `..`, an absolute name, writes below absolute and relative links, a hard link to an outside file, whiteouts below a link, a file over a link | Two were refused and five unpacked. The outside directory was unchanged |
| Six build ids with a registry, a path, a query or a newline | Each gave an empty qualifier or a plain tag. From reading, only the catalog names a repository |
| A shell through `Isolation.wrapCommand`, in both modes, with and without a nested bubblewrap | It could not connect to a listener outside, read a hidden file, write to a shared directory or change an outside file. It saw 4 or 5 processes |

`Container` and the mounts below `/proc` were only read. No replay ran from an image.

## Earlier cuts, from 3e4ec1ee to 085caa3b

A reviewer, a model and the author of none of these changes, read the diffs of this section and the next. It ran nothing.

| Test | Verdict |
|---|---|
| `ObservedOrderTest`, deleted | Sound: its subject is gone. `WitnessGateTest` has a test for each of its three rules, and requires more of production's record. It has no case of an increment between the read and the write |
| `ComparedConstantsTest`, deleted | Sound: the [comparison log](thresholds.md) replaced its subject. `ComparisonRewriterTest` and `DecidingValuesTest` cover texts and a switch's labels |
| `HarmOracleTest`, bugs | Looser, and [deliberate](closed-proofs.md). 25 scenarios are marked `withoutProof` and need only an anomaly. The harm and root cause are checked only for the best-scored races, and a proof only under the last page setting. A scenario with that mark must not be proven, which is new |
| `HarmOracleTest`, twins | As strict about reports, but **nothing limits their anomalies** or requires that they are cleared. Only `RecordedCorpusTest` has such a limit |
| `HarmOracleTest.duplicateRowIsReportedOnlyIfItBreaksAReader`, deleted | Follows the same change: a duplicate row is an anomaly. `ToleratedRaceTest` has duplicates, but none that makes a reader fail |
| `RecordedFlow`, `RecordedCorpusTest` | Looser: counts per set replaced each flow's expectation, so one bug may lose its proof if another gains one, and no severity is required. Stricter: up to four trials per flow, no cleared bug, no report on an accepted race, and none on a correct flow with every key `business`. A flow without a trial counts as undecided, so it cannot be a false report. Sets 7 and 8 have no recording |
| `corpus/verify` | Looser, and deliberate: it exits with 0 if a bug is only an anomaly, so no number of confirmed bugs is required. It prints them. False reports, audits and an undrained queue fail as before |

## Changes from 085caa3b to 092f2280

| Test | Verdict |
|---|---|
| Incident 6 (`cleared/incidents`) | **Looser, and no product change in this range explains it:** an anomaly now passes where a report was required. The oversell proof needs a refusal that a client sees, and the manual lists the miss. No open case keeps the earlier expectation |
| `lifecycle`: `undecided-rerun`, `benign-reopened`, `removed-repair`, `stopped-repair` | Looser in their set-up, following the closed list of proofs: they decide an anomaly a bug. Their checks of the report are unchanged, and `benign` still fails the last two |
| `guards`: `await_report` | The same, for every caller. All of them race two `GET` requests, so none tests that a proof holds any more |
| `ClaimCheckTest` | [Deliberate](approximate-numbers.md): the accepted claim now needs a refusal at zero, and two claims that passed must be dropped |
| `ReportPreviewTest` | New in this range, then reversed with its product: a preview without a proof is no longer posted |
| `UnhookedLibraryIT`, `SocketAttributionTest`, `unhooked_libraries.py` | Sound: MongoDB, Undertow, Reactor Netty's server and coroutines have hooks now. Unhooked libraries replace them, except for two in the case |
| `HttpApp.close` | As strict: it accepts only an unwatched operation that the test has first required |
| `RepairJobTest`, `RaftCluster`, `MembershipTest`, `LookupClientTest`, `MinimizerTest`, `ContainerTest`, `SpringBootIT`, `ConflictHintsTest` | As strict or stricter: the earlier inputs and assertions remain |
| `SlicedCheckoutIT` | Stricter. It restores the deep lost update, and `chain-forced` must have a finding. That closes both gaps noted above |
| `PrivacyIT`, `cases/groups.tsv` | Stricter: previews are searched too, and `counter-copies` left the open groups |
| `ModuleBoundariesIT` | As strict: MongoDB's module has the rules of the other stores |
| `RecordedFlow` | Only the recorder changed: it omits log lines that do not match in full, without a count. The recordings, their floors and `corpus/verify` are unchanged |
| The fault test | As strict. With one zone, the hosts, nodes and random draws are the earlier ones. No limit, timing, workload, seed or checker changed. `zone_loss` and `slow_zone` fail without a timely report, and only formatting has changed in them since their first commit |
| The collector's simulation | As strict: one new argument, and new tests |
| The fleet | No expectation changed. A deep checkout's audit has the same two checks. Cells keep planted flows off the last third of the hosts, so a zone's loss never cuts a planted race. The manual says so |
| `CartLoad` | Harder, and [deliberate](agent-flat-state.md#measuring): it removes a bias in the agent's favor |
| `bin/test`, `bin/bench safety` | MongoDB's tests and cases are skipped if `mongod` cannot be installed, with a log line |

The other changes add tests or follow a changed signature. Every new test has an assertion that can fail.

| Gap | Evidence |
|---|---|
| The fleet requires a report for `last-ticket` and `only-ticket`, which are anomalies | Neither is in `UNPROVABLE_BUGS`, so row 85 should fail. The expectation was not lowered |
| `sliced/correct` failed in one of two runs | A false report, which the limits list. The group was not moved to `open/` |
| `RerunIT` requires exit status 3 for `timed-wait` | Its timeout is 40 ms. `backoff` also accepts 1, because its timer may end within a step, so this assertion may depend on timing too |
| 08de144c changes how collectors cache, poll and judge defects | It added no test, and its [one measurement](peak.md#all-emitters-late-with-generated-events) was slower |
| The checker's `isExact` is wider than the oracle's `ExactCount` | Any probe that ends at zero counts as a stock, and any write to another key as a record, also a list or an expiring key. So it would not catch the frequency cap with a log of impressions |
| The limits named a case `tolerated-races` | No group or test has that id. The row now says so |

No new rule in the oracle, the checker or the replay's plans names an application, a key or an endpoint. Three are narrow, and each came from one kind of flow:
a list or an expiring key is no record (`ExactCount`), an increment by one is exempt in a slice because the fleet's handlers count their requests (`FeedingCounters`),
and only `PUT` and `PATCH` replace a resource (`ReversedReplacements`). The manual states all three.

## Changes from 0c45539a to 9ff9a0bb

| Test | Verdict |
|---|---|
| `SlicedCheckoutIT.faultyGateway*` | **Looser for the oversell, with a product reason:** it was `confirmed` and must now be an anomaly, because only the faulty gateway could show that it passes a refusal on. A new lost update keeps a report below a faulty caller under test, and `containsOnly` replaces `contains`. The class's other tests are stricter |
| `FeedingCountersTest` | Stricter. A computed copy moved from "unused" to "coupled". Two new inputs, a loaded value and one from the request, keep the other side tested |
| `ReversedReplacementTest` | Reversed with its product: a `POST` of the replaced value was `Harmless`, and is `Undecided` in two of six schedules. An event with the new price now costs an `inconclusive` too. The remaining harmless input copies no stored value |
| `AssumedAbsencesTest`, `entityvalue` | Reversed with [its product](bugs/kill-switch.md): the fix had to become `fixed`, and must now stay open. `globalvalue` keeps the earlier expectation. A correct fix with a switch for each entity is no longer accepted |
| The fleet's deep checkouts (6dcee7ef) | **Looser: the workload changed, and the product did not.** The reason is sound, because the checkout charged twice if both cancellations were accepted, so the label "correct" was wrong. But six twins and all accepted races no longer pass a refusal up a deep checkout, and the earlier shape was not kept as a bug. Deep runs before and after it are not comparable |
| `ReportPreviewTest` | Reversed with its product: a preview whose job ends `inconclusive` stays a report and is rerun. A refuted one still closes, and the test requires that no value is shown or posted |
| `BacklogTest`, `MembershipChangeTest`, `SimulationTest` | As strict or stricter. The seeds, history counts, durations and bounds remain, and 25 histories with delayed judging are new |
| The fault test | As strict for the accounts: the checks moved to `ReportCheck` unchanged, and no limit, timing or seed changed. Only the new view keys may end as an anomaly or be withdrawn |
| Start-up timeouts of `cases/` | Longer, without a product reason: 120 to 180 s in `alarms` and `connectors`, where the harnesses now share one function, and 30 to 90 s for PostgreSQL in `guards`, which now includes `initdb`. They wait for the test's own servers and services, and bound no report |
| MariaDB without a flush at commit | As strict. It changes only what survives a crash of the server, and a search found no test that kills or restarts one. The fleet, the sandbox and three harnesses already had it |
| `TimelineTest`, `FleetAuditIT`, `JobOrderTest`, `SealAggregatorTest`, `RequestPairs`, the other system tests | As strict: they follow a log line, a file name, a signature or the store script |

`bin/test`'s pool was checked in three ways:

- **No test is dropped.** The logs of a full run at 3cef4546 have a result for each annotated test method in `src/test/java`, about 1,900, except `JobPoolTest`'s own fixtures. None ran in two JVMs.
- **Failures fail it.** In a one-module project, it exited 1 for each of: either linter's exit status, a failed unit, integration or nested test, `System.exit(0)`, an error in `@AfterAll` or a static initializer, and an `OutOfMemoryError`. It exited 0 without them.
- **The linters see faults.** With `bin/lint-modules`' options, Maven rejected an unformatted file and a `null` result.

No new rule names an application, a key or an endpoint. `Retry-After` follows HTTP, and the request counter's exemption in `FeedingCounters` is narrower than it was.
Two rules fit the cases that they came from more than the general problem: a handler is a cache, and no duplicate check, if it returns the stored value (`OrderDependence.mayBeGuard`), and
`ResponseShapes` [guessed which parts of a reply decide](review-of-sampling-and-stubs.md).

## Changes that had no review at 16e159c7

A further reviewer, a model and the author of none of these changes, read their diffs.

| Change | Verdict |
|---|---|
| `RemedyTest`, deleted (2296917b) | Sound for its inputs: the oracle no longer prints a declaration, because a question of intent is an anomaly. **A gap remains:** four remedies of the replay still print one (`CounterLists`, `ParallelLists`, `CallMoves`, `EffectAnswers`). Two tests compare the text, and none applies it to show that it decides the race |
| `ToleratedRaceTest` (2296917b) | Looser for bugs, and [deliberate](closed-proofs.md): most that had to be reported must now be anomalies. Each row still needs one exact state, so none may be cleared. The four rows on a shared number whose reader breaks the tie were deleted, and could have stayed as anomalies |
| `SqlTopologyIT` (97f9d7ca) | As strict: only the servers' start moved to the store script. Scenarios and assertions are unchanged |
| The harnesses `alarms`, `connectors`, `incidents` and `misses` (135b7804, 97f9d7ca) | As strict: the removed lines started and stopped processes. No audit or verdict changed |
| `pay_lock_digest` and `pay_lock_part`, deleted (affbc9f4) | Not verified. The commit says that they could not fail |
| Start-up timeouts of 180 s and 90 s | Sound: each waits for the test's own server, and its expiry is a harness failure, never a pass. The 90 s include `initdb`, which had no timeout. But no case would notice an agent that delays a service's start by two minutes |
| `StoredConstants` (4ffb984b) | It can only turn a report into an anomaly, so it makes no false report and clears nothing. It is narrow: it needs a text that is constant in all serial runs. **It can cost a report** if a line stores the race's own result as a text under each request's key, and every serial run has the same one. The checker lacks the rule, so only the oracle guards against that false report |
