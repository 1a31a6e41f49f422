# An outbox cursor that passed an uncommitted row was refuted

- **Found by:** the third blind set's tester, a model.
- **How it showed:** The relay never paid the row of a slow transaction.
- **Cause:** The insert that overtook the slow one ended before the conflict began, so its trace was not among the related ones, and no replay had three actors.
- **Fix:** For a SQL insert, related writers are searched from the start of its request.
- **Cost:** A few more related traces for such witnesses.
- **Test:** `WriteHistoryTest.insertThatOvertookAnUncommittedOneIsRelated`.
- **Later:** A query with only a range reads `table:*`, which an insert with an identifying value did not write. It now does, and the case `cursor` is in `cleared/search`.
- **Still open:** An update of a row that the query did not return. `SqlClassifierTest` (`range-query`) shows it.
