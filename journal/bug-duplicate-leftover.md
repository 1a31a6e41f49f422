# duplicate-leftover: a double refund was `refuted` if the loser was refused after its insert

- **Found by** the core's tester, a model. Two cancellations each inserted a payout row of 45, and the second answered 409. A later request refunded 90.
- **Cause.** A refused request's change counted as left behind only if it had the value of that request's solo run. A row that equals the winner's has the count 2, against 1.
- **Fix.** An element with more copies than any serial order has is left behind too, so the run is not cleared. It is reported if it duplicates the winner's,
  and changes an effect that a recorded reader causes after every reference.
- **Cost.** One probe per reader and reference in such a run. Correct code that leaves such a row is now `inconclusive`.
- **Test.** `DuplicateLeftoverTest`. The tester's flow is now reported.
- **Left open** (`undecided`). The race stays `inconclusive` if the two rows differ, or no reader's effect changes.
