# A new leader dropped a second replay before it knew the readers

- **Found:** by a model tester. All nodes restarted after a job had repaired a `high` report's race, the collectors 12 s after the controller, and the report stayed.
- **Cause:** A leader assumed that it knew every reader site 5 s into its term, so no new site meant no repair.
- **Fix:** It drops a second replay only once every registered collector has been reporting its sites for 5 s, or after an hour of its term.
- **Cost:** While a collector is down and not removed, a new leader keeps the unminimized traces of new reports for up to that hour.
- **Test:** `RecheckTest.newLeaderWaitsForTheSitesOfACollectorThatStartsLater`.
