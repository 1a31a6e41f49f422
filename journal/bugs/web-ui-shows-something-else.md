# The web UI showed old, hidden or misfiled things

- **Found by:** a model tester, in Chromium on `16e159c7`.

  | How it showed | Cause | Fix |
  |---|---|---|
  | Deciding one of two outcomes gave a blank form, and Undo missed the other decision | The form returned to the finding, which shows its next outcome | It returns to the decided variant, and each page lists the other outcomes' decisions |
  | "List all" kept an invisible filter | Anomalies had no fields for harm and severity | A filter that applies is shown |
  | A fixed, undecided anomaly was a fixed report | `fixed` always had the kind of a report | The anomalies have a tab for it |
  | Lists kept old rows under a current header | Only the coverage was refreshed | Lists are too, and at once after Back |
  | The question about a refunded duplicate omitted the refund | The question predates the lookup | It starts with the refund |
  | The outcomes were cut off at 1280 px | A long value set its column's width | Values wrap anywhere |
  | The rerun command needed the cluster | `export && replay` | The replay also runs after a failed export |

- **Cost:** An open list asks for its page every 5 s, instead of for the coverage page.
- **Still open:** The Accepted tab counts findings, so it omits one that still has an undecided outcome.
- **Tests:** `WebUiIT`, `DecisionSectionTest`, `AnomalyTest.fixedAnomalyIsNotListedAmongTheReports`.
