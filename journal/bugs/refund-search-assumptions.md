# The search for refunds assumed two prompt charges with one id each

- **Found by:** a model tester, in the [search for later calls](expired-refund.md). The ids are those of [the list](../bug-status.md).

  | Id | How it showed | Cause | Fix |
  |---|---|---|---|
  | lifecycle-9 | A refunded duplicate was a report | Only a reply's first three ids were searched | Up to 16 are, and more leave a gap. Ids that both replies share are left out, or a refund that names the merchant would follow both charges |
  | lifecycle-1 | A triple charge with two refunds was a report, and one with a single refund could be an anomaly | Two refunds of the replayed pair look like two captures | One more lookup finds the same call by overlapping requests. A route is an offset if it follows only some of all these, unless two effects remain |
  | lifecycle-2 | A charge 57 s after the race was reported despite its refund | `max_staleness` started at the last store access | It starts at the last effect, and the leader extends the search |
  | lifecycle-3 | A rollback reopened a refunded duplicate | `fixed` removed the signature, and with it the search. A closed report was never withdrawn | The search lasts as long as any recheck, and an offset also applies to a fixed report |
  | lifecycle-4 | A leader's restart forgot the gap that hid a refund | Losses were in the leader's memory | They are replicated every 10 s, as at most 16 ranges for each service |
  | lifecycle-5 | A double charge stayed an anomaly if its captures were 16 s apart | The first replay took the first capture for a refund, and nothing looked again | The candidate is retried once if the complete search finds no offset |
  | lifecycle-6 | A refund that got status 402 withdrew the report | The status was ignored | A 4xx status offsets nothing. 409 may mean "already refunded", and 5xx is unknown |
  | lifecycle-7 | A posted preview became an anomaly without a withdrawal post | Its own proof replaced it silently | That counts as a withdrawal |

- **Cost:** One more lookup for each search, and one for each id beyond the third. One command every 10 s while any service has gaps.
- **What remains:** A third request is found only if its call holds the contested key's id, has a digit in that id, and goes to a third party within 10 s of the pair's. A provider that answers 400 for "already refunded" by other means leaves a report.
- **Tests:** `WitnessLookupTest` (9, 1, 2, 6), `RecheckTest` (2, 3, 4, 5) and `ReportPreviewTest` (7). The cases are in `cases/finds/history/lifecycle_cases.py`.
