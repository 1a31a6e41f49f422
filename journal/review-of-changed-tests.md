# Review of the tests that changed after `a593721b`, and of the oracle's new rules

A model reviewer who wrote none of the changes read every removed or changed line of the tests, cases, corpus and benchmarks from `a593721b` to `62af5c8e`, and five earlier changes that had no review.
No test or case was deleted, no seed or timeout was changed, and `corpus/recorded` is the same. `bin/score-corpus` gave 222 reproduced and 116 confirmed bugs, and no false report. No mutation was run.

## Looser

| Test | Change | What is now unchecked |
|---|---|---|
| `LateConsumerIT` | After it had reported its correct twin under load, it waits until production's consumer polls. Its assertions, delays and timeouts are unchanged | **That failure was a real false report, and the edit removes its trigger.** The test's subject is the sandbox's consumer, so it was not restored. `WaitingAssemblyTest` (`unknown-consumer`) fails for [the cause](bugs/lagging-consumer.md), and no test of the whole system does |
| `OutsideWorkIT`, scenario `logged` | After its correct twin was doubted under load, each of the two got its own table of events. The assertions are unchanged | A correct flow that shares its outbox table with concurrent requests of another |
| `ReportPreviewTest.jobOfAPreviewPrecedesTheQueue…` | An expiring lease replaced the leader change | Nothing. **Restored:** it now runs with both, and passes |
| Fault test: `DecisionClient` | With `--delay-commands`, status 400, 409 or 413 counts as an unacknowledged write. Without it they end the run again | The exemption holds for the whole run, not only for an overtaken command or empty controllers. No rule requires an acknowledged decision, so **a product that refuses all of them passes**. Only the summary's count showed it, until [the second review](#a-second-review-up-to-fcc82b30) |
| `RecheckTest.gapLeavesTheRefundUnknown…` | A gap in a service that never called the provider was expected to give an anomaly, and now a report. Its fake searcher decides whether a loss is a gap | The new expectation admits a false report, if a service's first call to the host is the lost refund. The README lists that, but no test fails for it. `WitnessLookupTest` covers the real decision, and no test joins both halves |
| `SlicedCheckoutIT.provesARaceInLockstepWithUncertainClocks` | The clocks' uncertainty fell from ten minutes to 1 s, and each request starts 5 s before its first event. It also requires a proof from the slice | A deep proof whose requests may have started in either order. The former shape [passed without the fix](bugs/lockstep-requests-wait-for-each-other.md). `UncertainOrderIT` keeps its ten minutes |
| `corpus/verify --flows` | Only the selected flows' jobs run. Failed API requests are repeated until the drain's timeout | A selection no longer runs beside the other flows' jobs, so it is lighter than before. A whole set is unchanged. An API that fails for minutes no longer fails the run |
| `SlicedCheckoutIT.reportsAndRerunsARaceBesideALazyLoad` | Only its name and comment changed. It had claimed that the validation restarts a sibling | That restart, as before: the test never failed without it |

## Changed expectations with a product reason

| Test | Change | Verdict |
|---|---|---|
| `ReportPreviewTest`, two tests | A preview is posted without a schedule after three inconclusive replays instead of one | As strict. A new test covers the first replay, and `unminimized-preview` the remaining bug |
| `EmitterSessionTest.issuedToken…` | A token in a value leaves an outline without values instead of a gap | Stricter. The gap is still asserted for a token in a key |
| `LostLinkTest` | A request without a common id is a possible child instead of none | As strict, and it errs towards fewer reports |
| `multivalue` of `cases/verdicts` | From a correct fix to a partial one | Stricter: it must stay reproduced |
| `WitnessLookupTest` | `hasCaller` is gone with its test | As strict: three tests of gaps replace it |
| `cases/groups.tsv` | Groups moved only from `open/` to passing, and no known outcome got worse | Stricter. `last-zone-samples` failed in the reviewer's one run, on four shared cores, with no gap and four races `pending` |

## As strict or stricter

| Test | Change |
|---|---|
| `RestoreTest` | Its client gets the remaining voter's address, which it had lacked. Two more cases, of which neither overrides the recovery |
| Fault test: `RaceDriver` | The depth became a `CheckoutWorkload`. The dense one is still an option, so the default remains the lighter workload of W1 |
| `ModelClient` | New operations. Branches travel in a response header that the oracle ignores |
| `RecordedLaboratory`, `ModelLaboratory` | Branches are looked up by experiment. A recorded trial that lacks the experiment has none, so the [recorded corpus's gap](review-of-verdict-tests.md#the-ten-flows-that-were-recorded-again) also covers `AmpleQuantity` |
| `bin/bench failover` | Its deferred classes and the cut-off fleet are back. The ledger's bounds use the planted events' own counts |
| `ScheduleSearchTest` | The new opcode is left out of the generator, so each seed has its former program |
| `ShownHarmTest`, `DivergentRepliesTest`, `OutsideWorkIT`, `ThresholdSearchIT`, `ConsumerDeclarationTest`, `ForeignRecordsTest`, `SimulatedCollector` | More inputs |
| All others, and the harnesses of `slices`, `history` and `rollout` | Arguments, moved helpers, and options whose defaults keep the former workload |

## A case that passes on its bug

`entityhash` of `cases/verdicts` was named as the failing case of C6, but is declared a correct fix. It passed on `fixed`, which is the bug. It is now declared a partial fix, and fails as `open/hash-setting`.

## A second review, up to `fcc82b30`

Another model reviewer, who wrote none of these five changes, checked them.

| Test | Change | Check | Verdict |
|---|---|---|---|
| Fault test: `ReportRerunner` | It removes the redaction key's id from the sent events before it compares them with a bundle | By reading, `RedactionKeyIds.removeIds` drops only the 12 bytes of an entry's footer, and only from the sent side. A bundle that kept the id, or lost another hint, still differs | As strict, and needed, because candidates drop that id by design |
| `RedactionDigestTest` | A new digest, after ids inside cookies became secrets | The generator ran with and without `EntryCredentials.addParts`, and gave the new and the old digest. 51 of 340,000 outputs differ, and none in length. In 49, fewer parts of the sample JWT stay in clear. In the other two, its claim is replaced | As strict. The changed outputs all have a JWT as their cookie, so `RedactorTest` alone covers the other signed cookies |
| `SqlClassifierTest` | Three statements with a subquery had to be unparsed. They and five more must now have both scans | Stricter for those eight. But the parser's count of `SELECT` keywords went with the test, and had protected every other clause | **Restored as a test:** `subqueryIsModeledOrLeavesItsStatementUnparsed` has 20 further clauses, which all pass |
| `LateConsumerIT` | It waits until production's consumer polls | The former test failed only if the consumer's first poll came over 5 s after the publish, which load decided. Without the wait, it would fail at random on a known bug | Looser, and **not restored**. `WaitingAssemblyTest` (`unknown-consumer`) fails for that bug in every run |
| Fault test: `DecisionClient` | With `--delay-commands`, any refusal counted as an unacknowledged write | As in the first review. `RevisionClient` also hid the refusals from it | **Restored:** the rule `decisions_are_accepted` rejects status 400 and 413, a 409 without a pending earlier write, and a run without an acknowledged decision. Only writes with a revision during an empty start are exempt. A run of 60 s with two faults had no violation. The `restores` scenario has not run with the rule |

## A third review, after `fcc82b30`

A further model reviewer, who wrote none of these changes, read each of them. It ran none against a faulty build.

| Test | Change | Verdict |
|---|---|---|
| `ImageReplayIT` | One race whose requests Redis holds until they overlap, instead of one each second until a finding | The same assertions and timeouts, and stricter on detection, since one race must suffice. It no longer has a proof after the tag's move, which only `RerunBuildsTest` covers. The longer Redis timeout of `CanaryShop` bounds no result |
| `AgentLifecycleIT` | It checks the first of up to three exits that has a last seal | The same bounds for a sealed exit, which is what the test's name states. **Looser in one way:** an exit without a last seal that lost a command failed before, and now may happen twice. Three such exits fail even with right counts, and `UnhookedLibraryIT` requires a last seal at its first try. The cause of the failure behind this change is only inferred |
| `SqlFixRerunIT` | Four tests instead of one | All 17 reruns and `checkRemedies` remain, with the same builds and exit statuses. The five correct fixes still run as one directory. The bound on searches is new, so it is stricter. The other three tests prove only the races whose bundles they rerun |
| `RecheckTest` | The expected failure `gap-before-outage` sends a status after its failover | As strict, and needed: without a status, the leader would now search nothing, and the test would fail for that reason |
| `ClusterClockTest` | Each host has an id | As strict. The ids differ and draw no random number, so each seed has its former run |
| `BackfillTest` | The two tests of the bound let blind writes wait, instead of lost updates | **A lighter workload with the same limits.** [The fix](bugs/backfill-omitted-waiting-anomalies.md) gives up that bound on purpose, since it lost acknowledged races. No test now limits a rebuild behind a waiting anomaly |
| `ShownHarmTest` | Two expected failures must now pass | Stricter |
| `ChannelAdviceTest`, `RepairingWritesTest`, `RepartitioningTest`, `SeedingTest`, `ShardHostTest`, `PromiseCheckerTest`, `Workload` | Arguments and further cases. The former cases have their former values | As strict |
| Fault test: `DecisionClient` | It records each refusal for the checker, instead of throwing or ignoring it | Stricter with delayed commands. Without them, an invalid write now fails the run at its end, by `decisions_are_accepted` |
| `RedactionDigestTest` | A new digest, after mixed-case strings with scattered digits became secrets | As strict. The generator ran on both builds: 4 of 340,000 outputs differ, each where the new build replaces a `session` or an `invite` |
| `ImplicitAccessIT` | A further route, whose events are checked apart. The count of computed keys is a sum of 4 instead of one entry of 1 | As strict: the sum is exact, and the route has three such scripts |
| `ModelClient`, `ModelStore`, `PossibleRepairTest` | New operations and cases | As strict |
| The harnesses of `connectors`, `messaging`, `newcomer`, `host` and `corpus/verify` | Options whose defaults keep the former checks | As strict |

## A fourth review, up to `a5d37089`

A further model reviewer, who wrote none of these changes, read every changed line of an existing test since `fcc82b30`, and ran none of the tests. It agrees with the third review's verdicts on `RecheckTest`, `ImplicitAccessIT` and `DecisionClient`, and adds these.

| Test | Change | Verdict |
|---|---|---|
| `RecoveringReaderTest` | The test of a stale document has a third case, whose reader validates its copy and must not be reproduced | As strict: the two former cases keep their code and expectation. The new case also accepts an undecided result, and `finds/stores/bypassed-copy` any verdict but a report |
| `ClusterClockTest`, `BundleContentTest` | One new test each | As strict |
| `SimulatedCollector`, `ModelLaboratory` | A delay of receipts that defaults to 0, and a method of the laboratory's interface | As strict |
| `ImplicitAccessIT` | The sum of 4, as above | The total is exact. It no longer shows that the former script is the one that is counted |
| Fault test: `DecisionCheck` | The rule `decisions_are_accepted` | Stricter than at `fcc82b30`. Only a run of over 50 authorized writes needs an acknowledged one |

## The oracle's rules since `16e159c7`

None names an application, a key or a route of the corpus or the cases. These assume a convention, or what an owner accepts. A consequence without a named test or case is from reading.

| Rule | Assumption | If it is wrong |
|---|---|---|
| `Receipts.namesResource`, `isPlainId` | The outermost `id`, or the last path segment without its `s` and with `_id`, names the charge. That is one style of API, in English | **A false report**, as changes-4 showed before [its fix](bugs/request-id-taken-for-receipt.md) |
| `Receipts.mayBeReceipt` | A shared value is a receipt only if its name ends in `id` or `location`, or it is long and neither a time nor a `status` | **A false report**, if one charge is named by a short `ref` and its replies differ in another field |
| `ContentionBranches.collectUncontendedOutcomes` | A branch that a request takes alone on an ample quantity shows no contention | **A false report**, as changes-2 showed |
| `OwnOutputs.copiesResults` | A stored word that a store returned is data, not a status | **A false report**: F2 |
| `UntestedRepairs.findUntestedReader` | A request that reads only the key cannot repair it | **A false report**, as `finds/slices/next-repair` showed before [its fix](bugs/unrecognized-recounts.md) |
| `SpuriousRejections.ABORT` | The owner accepts a request that overlap alone rejects with status 408, 409, 412, 423, 425, 429 or 503, because its client repeats it | **A cleared race**, if no client does |
| `SpuriousRejections.isLock` | A key that a request writes twice is a lock, so any 4xx or 5xx status but 401, 403, 404 and 410 after a lost claim on it is an abort | **A cleared race**, as for a row that is created and then updated, whose loser gets status 500. [Fixed](bugs/spurious-rejection.md#what-counts-as-a-lock) |
| `MergedWorkItems.hasCumulativeEffect` | A job that only adds 1 keeps a statistic, and may run twice | **A cleared race**, if it counts stock or credits in units. [Fixed](bugs/merged-work-items.md#a-job-that-adds-1) |
| `IndirectRepairs` | A key without an id, or whose value is in another key's name, is a cache's generation. A prefix of letters, as in `v7`, is dropped | A repair is missed. It clears only after probes |
| `Inputs`, `Question` | A request's word in a key is an id, unless the key has another id. Hosts that differ only in digits are one third party | A decision covers too much: C12 and changes-5 |
| `Behavior` | A short number in a reply is a result code, not an id | An anomaly instead of a report |
| `LostWrite.isReplacedSerially` | Of two overwritten cells, one that a serial order also overwrites is not the lost one | The proof names the other cell |

`Annotations`, outside the oracle, has the same kind of rule: text that is sent to a charge is a note, and an amount or a flag is not. changes-1 showed its false report, and [the fix](bugs/cancellation-taken-for-note.md) accepts only fields that are named as notes.
