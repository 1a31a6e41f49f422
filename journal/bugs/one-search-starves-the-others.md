# One search for refunds ran for ever, and real double charges were withdrawn

- **Found by:** the corpus. `trialkit`, `wageadvance` and `attemptkey` ended as anomalies because "the collectors no longer hold" the later calls, although no window had a defect.
- **Cause:** the leader's log had 2,198 saves of one occurrence, and none of another. One of its calls named the entity only once and had no id in its reply, so its result was returned unchanged, and never became complete.
  The oldest due search goes first, so the others waited until the logs had deleted their time.
- **Fix:** such a result takes the search's completion. Any search that stays incomplete after its batches have arrived also waits 5 s, so that another cause cannot starve the rest.
- **Test:** `WitnessLookupTest.completesTheResultOfACallWithoutAnIdToLookUp`. No test covers the wait.
