# A branch for a log line made an oversell an anomaly

- **Found by:** a model tester, in the fixes of `16e159c7` (check-11 in [the list](../bug-status.md)).
- **How it showed:** The code logged when the remaining stock was 0, and its reply held that stock. `16e159c7` reported the oversell, and its fixes made it an anomaly.
- **Cause:** Serial runs only see a stock of 0, so `remaining == 0` is false only under contention. With a reply that differs, that counted as [a reaction](../contention-branches.md).
- **Options:** Data flow from the branch to the reply needs a new instrumentation. Accepting a reply that follows the stock would report `remaining < 0 ? -1 : remaining`.
- **Fix:** The request runs alone on an ample stock. A branch that it takes there is no sign of contention. `remaining < 0` still is.
- **Test:** `RefusalByBranchTest.provesAnOversellWhoseNewBranchAnAmpleStockTakesToo`. The case is `finds/slices/sold-out-log`.
- **Cost:** One run, only after such a branch.
