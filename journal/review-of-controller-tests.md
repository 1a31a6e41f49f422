# Review of the changed tests of the controller, server, collector and analysis

A model tester who wrote none of the changes read the diff of every test file of these modules that existed at `16e159c7` and differs at `67d68a61`. No file was deleted. The review is by reading: no mutation was run.

## Changed or removed assertions

| Test | Change | Verdict |
|---|---|---|
| `BacklogTest.stalledLeaderRefusesOffersInsteadOfQueueingThem` | It wraps its calls in `BulkQueues.offers()` itself, and sends 3 instead of 2 | **Looser, only partly for a product reason.** The refusal has moved before parsing, and two offers now run at once, which explains the calls. But the test used to reach the refusal through the service that collectors call. No test now covers `ControlMethod.findQueue` or its use in `NodeRoutes`, so a leader that queued offers without a bound would pass. `SlowLeaderTest` covers only the client, against a stub's 429. `BulkRoutesTest` now covers the routes |
| `BacklogTest.limitOnAssembliesGrowsWithTheCollectors` | 384 accepted at once became exactly 128, 384 and 384 in three rounds | Weaker on the first round, for a product reason: the [slow start](leader-overload.md). The ceiling is still exact |
| `ShardHostTest.oneSliceLeavesABacklogOfAtMostThirtySeconds` | Replaced by `sliceStaysShortBehindAnyBacklog` | As strict on the opposite contract, for a product reason: the forced step [blocked confirmations](analysis-backlog.md). The backlog's bound now comes from sampling. `AnalysisCostTest` checks the recorded share and that new races complete, but no test states the bound in seconds |
| `SingleVoterCheckTest.backupUnderOtherIdsNamesItsVoters` | Removed | The refusal no longer exists, because such a backup is [merged](cluster-history.md). `RestoreTest.backupOpensUnderOtherIds` and the `renamed` cases of `ReleasedDataTest` assert more |
| `RaftCluster` | Passes `() -> false` as the CPU saturation | As strict on the handover, which had no such condition. The cluster tests therefore never run `CpuSaturation`, which has no test |
| `FormatUpgraderTest`, `StateDeterminismTest` | Each format version is one higher | As strict |
| `ReleasedDataTest` | Each case also runs under another node id | Stricter |
| `CatalogFilesTest` | Two more variables in a manifest, both asserted | Stricter |

## Changed set-up with the same assertions

All are as strict as before.

| Test or fixture | Change |
|---|---|
| `ShardHostTest` | The set-up advances the watermark twice, because a rebuilt shard changes threads. The worker is passed as a factory |
| `TestLeader` | Each simulated second runs a due search for later calls, which finds none by default. It ignores only a missing blob, as a node does. The new inputs default to empty |
| `InMemoryBlobStore` | Reports 1 TiB of free space, so the disk bounds no existing test |
| `SimulatedCollector`, `SimulatedProcess`, `Workload` | Costs for each access, a second analysis worker with the same costs, heartbeat timeouts and a key prefix. The defaults are the former behaviour |
| `ApiOptionsTest` | The stub answers `/revision` |
| `EntrySlicesTest` | The roots carry a W3C trace id |
| `WaitingAssemblyTest` (new in this round) | Its lookups also return deliveries, of which the earlier methods have none |
| `OfferBacklogTest`, `WitnessQueueTest`, `CandidateAssemblerTest`, `CandidateAssemblyTest`, `ReplicatedBlobStoreTest`, `RecoveryGateTest`, `JobOrderTest`, the rest of `BacklogTest` | One more constructor argument, which is 0 or empty |

## Only new methods

`ArrivalOrderTest`, `LostLinkTest`, `RelayedRequestsTest`, `MembershipChangeTest`, `RetentionTest`, `SlowCollectorTest`, `ZoneTest`, `MembershipTest`, `RecheckTest`, `LogGapTest`, `DecisionRoutesTest` and `EndedEmitterFinderTest`.
