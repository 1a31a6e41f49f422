# A harm that equals a serial order was cleared

- **Found by:** a model tester, from three public incidents (incidents-2, -4 and -5).
- **How it showed:** A charge got no order, because the request reread a hash before its own unawaited write. A scheduled poller's cursor skipped a row. A payment webhook overtook its order's commit. All were `refuted`.
- **Cause:** Each harm equals some serial order, or was hidden by another rule.

| Case | Causes | Fix |
|---|---|---|
| Unawaited write | Only a read that found no key had an expected order. The late write also counted as other work, because it came after the response | Any read after the start of a write has that order. It is the only reference if production reversed it, and otherwise a doubt |
| Poller | Only an HTTP reader ran again, and only with the first of two possible inserts. A job that did more than alone counted as refused, and its rows as a count of retries | A job runs again too, with each insert. One that has run again is not refused, and its work is what all serial orders agree on |
| Webhook | Only a random id or a reply's id showed a cause. A stub's order ruled out harm although that order was no reference. **The sandbox allocated another id than the webhook carried, so the two requests never conflicted** | An allocated id shows a cause, and a request gets the id of the run. A possible webhook without such an id is `inconclusive` if its order matters |

- **Wrong guess:** Each row's first cause was known from reading, and its fix alone changed no verdict. Only the runs showed the others.
- **Rejected:** Doubting every request that starts after another's call to a third party. A cancellation during a payment looks the same, and either order is right for it.
- **Tests:** `IssueOrderIT`, whose `t_unawaited`, `t_generated` and `t_outbox` were still `refuted` with only the first causes fixed, `IssueOrderTest`, and the case `finds/incidents/r47`.
- **Cost:** One more search for a harmless pair with a possible order. A webhook that is answered with an error counts as retried, unless the status is 401, 403, 404 or 410.
- **Left open:** A webhook that changes an existing record, and carries only ids of the first request, is taken for an independent request.

## A cancellation that overtakes its timed-out step

- **Found by:** a model tester (checkouts-2). A reservation timed out, its cancellation found nothing, and the reservation then landed. That was `refuted`.
- **Cause:** A call without a reply had no expected order, because its retry may rightly come first.
- **Fix:** Only a call to the same route is a retry. Anything else is expected after the timed-out call's write. A saga whose cancellation leaves a marker stays cleared, since its late step then does other work.
- **Tests:** `IssueOrderTest`, and the cases `checked-cancel`, `sql-cancel` and `cancel-overtakes`, which are anomalies. The last had no finding because its flow never sent the cancellation. It does now.
