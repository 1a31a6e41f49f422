# Review of the changed tests of verdicts

A model that wrote none of the changes read every existing test of `oracle`, `checker`, `replay`, `system-tests`, `corpus` and `fleet` that was changed or deleted between 16e159c7 and 67d68a61.
`fleet` has none. The tests were read and not run. Only the comparison of the corpus and the live flows below were measured.

No test is looser without a product reason. Four are looser with one. The corpus has one gap.

## Looser, with a product reason

| Test | Change | Reason, and what is no longer tested |
|---|---|---|
| `SlicedCheckoutIT.faultyGatewayDoesNotBlockTheProofBelowIt`, now `raceBelowAFaultyGatewayIsAnAnomaly` | A lost update below a faulty gateway was `confirmed`, and now nothing may be | Such proofs [reported correct code](bugs/stubs-decide-a-proof.md). The assertion is as exact as before, but the product finds less. This is the second step down: the oversell became an anomaly [one round earlier](test-review.md) |
| `SlicedCheckoutIT`, the live services of three chains | Exactly three services, now exactly all six | Proofs below a long chain are gone. `oversold` still pins a slice of two services, but no test here pins that a deep chain's proof is small |
| `SlicedCheckoutIT.siblingWhoseCounterRefusesARequestRuns`, now `safeguardOutsideTheSlicePreventsAReport` | No longer asserts which services ran for `ranked`. Three more flows must be reproduced and not reported | The validation runs the sibling now. The verdict's check is stricter, but a veto for any reason, such as a failed start, passes it. Other tests of the class need the validation to pass |
| `OrderDependenceTest` (deleted), and two rows and one assertion of `ResponseShapesTest` | They tested `OrderDependence` and `describeDecision` | Both are deleted. Replies that differ only in a number are now left to the validation: `DivergentRepliesTest.numberCountsIfTheCodeBranchesOnIt`, `SliceSearchTest` and the flows `ranked` and `stored`. The row with a code inside a text (`result 1000`) and the test of a fill that both requests missed have no direct successor |

## As strict, or stricter

| Test | Change |
|---|---|
| `ClaimCheckTest`, `WitnessGateTest`, `InertKeysTest`, `InstanceIdentityTest`, `SandboxIT`, `AliasContract`, `UnwatchedHopIT` | New tests, and signatures. `listScenarios` takes a pattern, which its earlier callers' plain words match as before |
| `CandidateProverTest`, `SerialLoopsTest`, `ModelProgram` | Signatures. `ModelProgram` now holds the comparison that ends a segment, so its tests no longer cover the scheduler's own |
| `WitnessLookupTest` | Stricter. The fake log gains a retention and a present time, and the earlier tests assert the same |
| `RerunIT`, `RerunScenarios` | Stricter, by four reruns. Two accept exit status 1 or 3, which both mean "not fixed" |
| `EditableBundle`, `ModelClient`, `ModelLaboratory`, `ModelStore`, `RecordedLaboratory`, `TraceBuilder`, `HopShop`, `UnwatchedHop` | New helpers and flows. `ModelLaboratory` turns only its new `MissingReplyException` into a failed experiment |
| `CheckoutShop` | New flows. The callers of `chain-lost` now answer `done` whatever the wallet says, which changes nothing for a wallet that never refuses |
| `CatalogAccountIT` | Follows the probes to the agent's own connection, with the same assertions and quotas. One loop may end early when the budget refuses a probe, and its test still asserts that the budget is exhausted |
| `JdbcRecorder` | Stricter. It no longer swallows an exception and connects again |

## The ten flows that were recorded again

The files were decoded and compared. Exactly ten flows differ, and none was added or removed. All ten keep their label (`bug`) and their declarations, and have no failed experiment. `RecordedCorpusTest` and its counts are unchanged.

| Flow | Trials | Runs | Suspect schedules |
|---|---|---|---|
| `flashsale` | 1 to 2 | 14 to 32 | 3 to 10 |
| `holdoversale` | 1 | 18 to 40 | 5 to 4 |
| `minutebucket` | 1 | 20 to 25 | 3 to 4 |
| `withdrawal` | 1 | 17 to 20 | 5 to 6 |
| `rewardshop` | 1 | 33 to 23 | 5 to 2 |
| `tariffcache` | 1 to 4 | 40 to 91 | 6 to 19 |
| `domainexpiry` | 1 | 35 | 3 to 5 |
| `roamingbundle` | 1 | 18 to 21 | 4 to 5 |
| `fuelcard` | 1 | 19 to 21 | 4 |
| `flightseatsput` | 1 to 3 | 41 to 99 | 5 to 9 |

Seven are as strict as before. `flashsale`, `tariffcache` and `flightseatsput` have more trials, of which one suffices, so they are slightly easier to pass. Those are the trials of a live run.

Only bugs that had lost their result were recorded again. A correct flow could therefore pass only because an experiment is missing from its trial, which now withholds a proof.
To test that, sets 1 to 6 were scored with a patched oracle in which a failed experiment means "no" again (`Observer.evaluate` and `Probes.findFailingReader`). It gave 222 reproduced, 116 confirmed and no false report, as the real one does. With the oversell proof alone it confirms 26 bugs, and the real one 24.

**Gap.** Only these ten flows have branches. So the recorded corpus cannot show a report that `ContentionBranches` withholds in any other flow, and it never runs the validation. The live flows below lost reports in both ways.

## Rules about one application's design

No new rule names an application, a key or a field of one. These rest on conventions:

| Rule | Judgment |
|---|---|
| `Receipts`: the outermost field named `id` is the receipt, and any other shared id means one receipt | The nearest to one provider's design. Replies with their own `payment_id` and one `merchant_id` make a double charge an anomaly unless the effect is `repeatable`. The last release reports it. Open case: `slices/merchant-id` |
| `SpuriousRejections`: 401, 403, 404 and 410 are no aborts | From RFC 9110, and it gives only anomalies |
| `ContentionBranches`: a new branch and another answer mean a refusal | General, but it does not ask whether the answer depends on the branch. A log line costs an oversell its report. Open case: `slices/sold-out-log`. A [parser's branch](bugs/parser-branch-is-a-reaction.md) did too |
| `DivergentReplies`, `Behavior.MIN_ID_LENGTH`: a token's length, digits and case tell an id from a decision | Guesses from the form of a text. One [took Base64 for words](bugs/base64-id-vetoes-a-report.md) |
| `JobRecurrence`, `LostWrite.isReplacedSerially`, `SingleUse.adoptsMark`, `BrokenInvariant.findPlaceholder` | General: they use runs, accesses and the owner's declarations |
