# A worker's pause left a race undecided for good

- **Found:** by a model tester, who stopped the only worker and its sandboxes for 35 to 125 s. A double charge that occurred once ended `inconclusive`, with a false reason such as "ran for 30 s without blocking". `16e159c7` does the same.
- **Cause:** The sandbox's timeouts counted the paused time, and the leader accepts a verdict after its lease has expired. The same timeout could veto a report in the validation, or count as a refused write in a rerun.
- **Options:** Subtracting pauses from each timeout touches about a dozen waits, and misses those inside the services. Refusing verdicts of expired leases misses short pauses, and wastes a long proof whenever the leader is away.
- **Fix:** The worker notices a gap of 3 s between its own ticks. It then drops the verdict and the preview of every job that was running, and replaces their sandboxes, which remember a failed start. The leases expire, and the jobs run again.
  A verdict stays if the pause followed its replay, or fell into the minimization of a finished proof, where a timeout only rejects a variant.
- **Test:** `SandboxFailureIT.jobThatTimesOutDuringAPauseGetsNoVerdict`, `PauseGuardTest`, and the case `paused-validation`.
- **What remains:** `raceproof replay` has no such check. Neither has a pause of the sandboxes alone. A worker that pauses every minute ends no longer search.
