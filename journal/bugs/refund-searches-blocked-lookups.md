# The searches for refunds shared a thread with the candidates' lookups

- **Found by:** reading, after [the failover benchmark](../recovery.md#with-deferred-classes) showed the lookup thread of every collector 82% busy on average, and planted conflicts arriving late.
- **Cause:** For each id of each candidate's outside calls, every collector decoded 512 batches and all that had called the provider since. That was one task on the thread of the candidates' lookups, and the leader starts one search after another.
- **Fix:** Searches have a thread of their own, and cache each batch's calls to a callee.
- **Tests:** `OffsettingCallTest.secondSearchForARefundReadsNoBatchAgain` and `searchAndTraceLookupsShareNoThread`.
- **Cost:** Up to a 64th of the heap. The gain on real processes has not been measured. The other kinds of search still decode their batches each time.
