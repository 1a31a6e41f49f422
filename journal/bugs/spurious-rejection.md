# A logout by two concurrent token refreshes was `refuted`

- **Found by:** a model tester, from a public incident (`r48`).
- **How it showed:** The replay showed status 401, although both serial orders return 200.
- **Cause:** A reference may omit a refused request, as a serializable system may abort one. Every refusal counted as an abort.
- **Options:** The code's path cannot tell this from optimistic locking, whose loser also takes a branch that no serial run takes. Only the status can. Many services answer a busy lock with 400, 422, 500 or 200.
- **Fix:** Statuses 401, 403, 404 and 410 make a statement about the client or the resource. If every serial order accepts the request, that is an anomaly.
- **Test:** `ShownHarmTest.omitsARefusedRequestOnlyIfItsStatusIsAnAbort`.
- **Cost:** None in the recorded corpus.

## Other statuses

- **Fix:** Any other error clears only with evidence of an abort: a status that asks for a retry, or a failed attempt to take a lock or to replace a value that the request had read. Otherwise the race is `inconclusive`.
- **Options:** By status alone, the recorded corpus lost 1 of 398 cleared correct flows, `versionedproduct`. But every fix by JPA's `@Version` without an exception handler answers 500, and would never be `fixed`.
  Repeating the failed request shows nothing, because the second refresh succeeds once the first has ended.
- **Test:** `ShownHarmTest.takesAServerErrorForAnAbortOnlyAfterAFailedGuard`, and the statuses 400 and 500 of the test above.
- **Cost:** A lock in a script or in memory whose loser gets 400 or 500 is undecided. A redirect that no serial order gives counts as an error. An error with status 200 is still cleared.

## What counts as a lock

- **Found by:** a model's audit of the oracle's rules (audit-1), and a model tester (changes-6).
- **Cause:** Any key that a request writes twice was a lock, so status 500 after a lost insert was cleared if the winner also updates the row. A lock by `INCR` has no failed claim, so its loser's status 400 was undecided.
- **Fix:** A key that the request creates and leaves behind is no lock. A counter is one if the request alone takes its increment back, and the loser gets another count and then uses no other key.
- **Tests:** `ShownHarmTest.clearsNoServerErrorAfterALostCreationOfARowThatIsThenUpdated` and `takesACounterForALockOnlyIfItsHolderTakesItsIncrementBack`, and the case `counter-lock`.
- **Cost:** A lock whose row is created at its first use and then kept is undecided for that use, unless its loser's status is an abort. No flow of the recorded corpus changed.
