# A repair whose events were late or lost counted as none

- **Found by:** a model tester, on `5dac5b68` (repairs-8).
- **How it showed:** A service cancelled the surplus order 3 s after an oversell, and was then paused for 90 s or killed. A `high` report was posted and stayed.
- **Cause:** The worker took an empty lookup for no repair. The leader's search knew of losses, but only dropped its own result, and the worker then searched again.
- **Options:**

  | Option | Result |
  |---|---|
  | Store the gap with the leader's search, and let the recheck wait for it, as for refunds | Not built. The report is still posted first, and each replayed oversell needs a stored search |
  | Send the losses with the lease | Not built. The lease precedes the time in question |
  | Ask the leader when the wait for a repair ends | Chosen |

- **Fix:** Before its last search, the worker asks which services have lost or not yet sent events of that time. It waits about 30 s more for a possible repairer's batches.
  If they are lost or still absent, the proof counts as offset, because only that also withdraws an earlier report.
- **Tests:** `RepairingWritesTest.lostEventsOfAWriterOffsetTheProofOfTheirTime` and `reportWaitsForTheBatchesOfASilentWriter`, `RecheckTest.silentEmitterHasPendingEventsAndAGapHasLostOnes`.
  The cases `late-repair` and `lost-repair` end as anomalies without a post.
- **Protocol:** One more control method. If a leader of an earlier release refuses it, the worker decides as before.
- **Cost:** One call for each proof with a possible repairer. A real race is an anomaly until it recurs, if that service crashes, stalls or samples within `max_staleness`. Any gap of the service counts, whatever its keys. That was not measured at the peak.
- **Left open:** A repairer whose only run so far lies in the gap has no example, and is unknown.
