# A new anomaly waited minutes behind the retries of harmless classes

- **Found:** at [the fourth peak](../peak.md#the-fourth-peak). Two planted races on hot rows were offered 3 s after their harm, and accepted after 192 and 367 s. Their proofs then took 5 s. The sandboxes were 72% idle.
- **Cause:** The leader was congested, so its quotas were at an eighth, and 33 new anomalous classes per second competed for 16 reservations. An anomaly is repeated every second, but only for 15 s.
  It then shared one quota and one schedule of retries with all other deferred classes. With 20,000 of them at 5 ms each, its next chance came after 100 s. That is read from the code, because repeated offers are not logged.
- **Fix:** An untested anomaly whose code has no representative keeps a quota and a schedule of its own.
- **Not kept:** Shrinking the other quotas to a 64th under congestion. One assembly that waits for a delivery would then hold up all harmless classes for 5 s, on any busy machine.
- **Test:** `LeaderLoadTest.deferredAnomalyDoesNotWaitForTheRetriesOfHarmlessClasses`. The fix has not run at full size.
