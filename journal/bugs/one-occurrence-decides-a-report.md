# One occurrence and one kind of verdict decided a withdrawal

- **Found by:** three model testers, in `16e159c7`.

  | How it showed | Cause | Fix |
  |---|---|---|
  | One customer's refund withdrew the report of other customers' double charges | A report kept one recheck | It keeps its occurrences, and is withdrawn once all are cleared |
  | A repaired report on a `business` key stayed `high` | Such a repair gives an anomaly, and only `benign` or an offset withdrew | A recheck without a proof clears its occurrence |
  | A deployment within `max_staleness` cancelled a withdrawal | The recheck needed the recorded build, and any verdict ended it | It runs on the deployed builds. If it cannot decide, the stored search for refunds does |

- **Design:** [report-state](../report-state.md).
- **Cost:** Up to eight more unminimized candidates for each report, until its recheck. A withdrawal waits for them.
- **Tests:** `ReportModelTest`, and in `RecheckTest`, `refundOfOneOccurrenceLeavesTheReportOfAnother` and the two after it.
- **Cases:** `unrefunded-second-occurrence`, `repaired-business-report` and `refund-then-deploy` of `finds/history`, `finds/operator/business-withdrawal`, `finds/proofs/single-refund`.
