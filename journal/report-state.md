# What a report rests on, and who has been told

## The problem

Model testers found eleven ways in which a report outlived its truth, or a post was lost or repeated. `Report` had six booleans, one `Recheck` and one `announced` flag. Three different questions shared them:

| Question | Had | Failed when |
|---|---|---|
| What do the replays say about the code? | `fixed`, `benign`, `undecided` | Two paths made a report `benign`, and only one set `retracted` |
| Has production undone the harm? | `retracted`, and the shown proof's recheck | A second customer was charged twice, or a deployment preceded the recheck |
| Who has the report? | `announced`, set once all receivers had accepted | One receiver failed, or a later variant brought another team |

Each now has its own type: `ReportStatus`, `ReportEvidence` and `Delivery`. `proofLost` remains a flag, because it is about storage. So does `announced`, which now only keeps earlier reports from a new receiver.

## Evidence

| Option | Verdict |
|---|---|
| Recheck every proven occurrence | A frequent race would double its replays for good |
| Withdraw at once, and let the next occurrence reopen the report | The owner gets a report, a withdrawal and a report for one real bug |
| Keep the report while any occurrence is pending | Each of a series of refunded duplicates looks harmful until its refund, so the report would never be withdrawn |
| **Chosen:** recheck the shown occurrence, and the next only if that is cleared. Occurrences after the first clearing do not hold the report | The usual report costs no further replay, and a withdrawal is late by at most another `max_staleness` and eight replays |

A later occurrence's first proof is not minimized, since the report has one. Its recheck is, so that it can become the shown one. An upheld proof that a better one replaces is kept until that is upheld too.

## Deliveries

| Option | Verdict |
|---|---|
| Store a delivery after its acceptance | A receiver that answers too late, or whose leader dies, has the report and gets no withdrawal |
| Post to every receiver without a delivery | A changed URL would get all earlier reports |
| **Chosen:** store it with its id before the request, by compare-and-set, and remove it after a certain refusal | Two commands for each attempt, at most one attempt per second and receiver |

A former leader's compare-and-set fails, or its post has the stored id.

## Format

Format 5 adds `occurrences` to a report, `deliveries` to their table, and the command `replace_delivery`. A snapshot still has the status in the three flags, and repeats `retracted` and `recheck`, so formats 1 to 4 need no other decoder and an earlier replica reads it.
Until the upgrade, a report keeps one occurrence as before, and the leader keeps deliveries in memory.

## What failed

- `@JsonUnwrapped` on the evidence, beside `Report`'s creator, made Jackson drop other fields when it read a snapshot. The tests of released data caught it.
- `ReportModelTest` first never became idle. Two kept candidates of one class displaced each other, each forgot the reader sites that it had been compared with, and both were retried without end. That bug was older, and is fixed in `RetryService`.
- The model first let a rerun find a repair of one occurrence. A rerun judges the code, so that was the model's mistake.

## Test

`ReportModelTest` runs races, refunds and repairs, deployments, retries, decisions, deletions, restarts from a snapshot and faulty receivers in random order. The model is one sentence: a finding is a report if and only if a proven occurrence stays unrepaired, and each receiver's last post says so.
It allows one exception: a recheck that cannot run reopens no withdrawn report. CI runs 45 histories, and 1,200 passed once. With the transitions of format 4, 47 of 60 fail.

The logs of those 60 were also applied by this build and by `16e159c7`. All fields of `16e159c7` were equal in 1,406 pairs of snapshots.
