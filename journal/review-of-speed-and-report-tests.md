# Review of the tests that changed with the speed work and the report state

A model reviewer who wrote none of the changes read the diff of the tests, cases, fault test and benchmarks' checks from `73bf7f3c` to `92ebe042`. No test or case was deleted.
The review is by reading: no test and no mutation was run. Only `support/outcomes.py` was run, on two sample messages.

## Looser

| Test | Change | Product reason |
|---|---|---|
| Fault test: `DecisionClient` | Status 400, 409 or 413 for a decision ended the run. It now counts as an unacknowledged write, in every scenario | **Only partly.** A delayed command may get 409, and controllers that started empty may answer 400. But a product that refuses valid decisions with 400 at any other time no longer fails there. The exemption should be as narrow as those two causes |
| `bin/bench failover` | Rewritten. Its exit status is stricter: six faults, a recovery deadline and an exact ledger. But `HarmlessConflicts` and its 30,000 recurring classes are gone, as are the enlarged defects. It cuts off a tenth of the emitters instead of all, and waits 45 s instead of 30 s for the ledger | **None is recorded for the lost workload.** It no longer kills a collector beside that backlog of deferred classes, or makes the whole fleet late. As before, a missed planted conflict does not fail it |
| Fault test: `DecisionCheck`, `ReportCheck` | Earlier findings and decisions may be missing, and one more delivery is allowed, between the loss of all controllers' disks and their restore | Yes: the data is then only in the backups. Only the new scenario `restores` has that interval, and `PromiseCheckerTest` checks its bounds |
| `SlotPoolTest.minimizingSlotClosesOnlyIfAnotherHasReplacedIt` | It calls `closeSurplusSlots()` before its assertion | Yes: the slot [stays warm](bugs/cold-sandboxes-in-a-burst.md). `surplusSlotClosesAtOnceWithoutSpareMemory` keeps the old assertion. No test of the pool notices if `SandboxWorker` stops making that call |
| Case `rollout/interrupted-pull` | It waits for each restart's request, and not for the cache to grow by a layer | Yes: that growth was the bug. The limit of 450 MiB is unchanged |

## As strict or stricter

| Test | Change | Verdict |
|---|---|---|
| `AnnouncementsTest`, `AnomalyTest`, `DecisionTest`, `FindingLifecycleTest`, `Format4UpgradeTest`, `RecheckTest`, `ReportPreviewTest`, `UntestedRepairTest` | `listUnannouncedFindings` and `markAnnounced` became `TestLeader.listPosts` and `deliverPosts` | As strict. Every expected value is unchanged, and the route accepts all severities and owners. `deliverPosts` also asserts that nothing stays due. The test of format 2 reads its count from the report, because the service's method is gone |
| `ApiServerTest`, `DecisionRoutesTest`, `WebhookRouterTest` | They ask for the posts of a receiver that never gets one | As strict: that list empties only when the report is marked as announced, as before |
| `WebhookSenderTest` | Real deliveries replace the callback | As strict on times and counts. The withdrawal is stricter: it must be stored before its acceptance |
| `WitnessLookupTest` | The fake log pages its results and holds the charges, under other trace ids | As strict. The fake returns the charges even after their retention, so only `logsLost` reaches the new check for them |
| `SliceSearchTest`, `ReplaySchedulingTest`, `OffsettingCallTest`, `ImageCacheTest`, `CatalogFilesTest`, `DecisionYamlTest`, `FrameCodecTest`, `KeyNamesTest`, `ImplicitAccessIT`, `RerunIT` | More inputs or assertions, or a path through more of the product | Stricter |
| `MembershipTest.ledgerKeepsTheNewestProgressOfAPurgedEmitter` | One event is expected as dropped, not buffered | As strict. The old value was [the bug](bugs/death-during-catch-up.md) |
| `ConcurrencyIT` | Its virtual threads run on any installed JDK 21 or later | Stricter: they were skipped on JDK 17 |
| `EmitterSessionTest`, `SimulatedCollector`, `WaitingAssemblyTest`, `ExampleServiceTest`, `PromiseCheckerTest`, `bin/bench ingest` | New fields and options | As strict: the defaults keep the former workload |
| All other unit tests, among them `ProbeRunnerTest`, `ProvenCausesTest`, `DivergentRepliesTest` and `ShownHarmTest` | Arguments, a renamed method or a move | As strict |
| Fault test: `ControllerChanges`; `cases/run-groups` | Voters are compared. Fixed groups must pass, and an open group fails if its outcome gets worse | Stricter |
| The fleet's `--depth` | One more row, 93 | Stricter, but a run that selects no rows has another workload than before |

## New tests

Each new unit and integration test has an assertion. These checks show less than their names say.

| Test | Weakness |
|---|---|
| `open/frameworks/pending-map` | **It cannot be graded `WORSE`.** `list_outcomes` takes the word `pending` in the case's name for a state, so its `refuted` finding passes as the known outcome |
| `open/frameworks/routine-lease` | Its row lacks the known outcome `cleared`, so its known `fixed` is graded `WORSE`, and `run-groups` exits 1 |
| `SlicedCheckoutIT.validationRestartsASiblingThatRemembersItsWarmUp` | By its author's account, no test fails without that restart |
| `SearchMemoTest.searchesAgainIfOnlyTheRequestsOfTheHandlersDiffer` | It passes on the earlier code too, and guards against a rejected design |
| `ReportModelTest` | The model reads the product's `isWithdrawn` for a rerun's verdict, and `isRetracted` for its one exception. It is not independent on those paths |
| The frameworks cases `pending-list`, `queue-of-ids`, `pg-notify`, `jetty-client` and `apache-async-client` | They pass on `inconclusive`, for [a product reason](bugs/work-outside-the-trace.md). They show that the double charge is not cleared, not that it is reported |

After this review, `DecisionClient` tolerates those statuses only with `--delay-commands`, `list_outcomes` keeps a hyphenated name whole, and `routine-lease` has its known outcome. The reviewer has not read those changes.
