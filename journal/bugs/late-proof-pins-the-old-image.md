# `ImageReplayIT` waited for a `fixed` that a late proof had ruled out

- **Found by:** two full runs of `bin/test` out of two (check-19). The test passed alone.
- **How it showed:** After the tag had moved from v1 to v2, the anomaly did not become `fixed` in ten minutes, and it had no note.
- **Cause:** The test sent a race each second until the first was listed, five and six in those runs. The leader defers a class's further witnesses, here by up to 10 s, so one was proven after the move.
  v1 was then no longer current, and the proof [pinned](../pinned-builds.md) it beside v2. Both still had an instance, so the rerun ran them together and reproduced the race. The controller's snapshots of both runs show the two live pins and one completed rerun.
  The test has depended on that timing since `dd8e3135`, which lets every proof add pins. It passed if the last proof preceded the move, or if it saw `fixed` before that proof reopened the finding.
- **Wrong guess:** A rerun that was never queued, or whose result was dropped. The finding also stayed open after a restart without instances, but v1 had ended 35 ms after v2, and a service without instances keeps the build that ended last.
- **Fix:** In the test. The finding was right, because the two running releases did lose updates. The test now sends exactly one race, and Redis holds both requests until they overlap. That one race must be enough for the proof.
  All assertions and timeouts are the same, and v1 still runs when the finding must become `fixed`. [Another model reviewed it](../review-of-changed-tests.md#a-third-review-after-fcc82b30).
- **Options:** Stopping v1 after the move would pass even if the move caused no rerun. Ignoring a proof whose race preceded the move needs that move's time in the replicated state, and would only call more races `fixed` while their builds run.
  One race without the hold has no witness if its requests do not overlap.
- **Tests:** `ImageReplayIT` passed three times at a load average above 100, once with v2's read delayed until after v1's write. `RerunBuildsTest.proofThatIsNotShownPinsItsBuildAndDiscardsARunningRerun` has the order of the failed runs.
