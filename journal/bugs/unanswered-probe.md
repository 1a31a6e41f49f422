# A probe that got no response counts as one with another response

- **Found by:** a model, in a run of corpus set 6 at `f066eb87` on a busy machine. The correct flow `checkoutrecount` got a `low` report. It had been `benign` in the run before.
- **How it showed:** Its reader repairs the cart's total and then increments a Redis counter, which it does on no recorded path. Replays of the report's bundle gave both answers: reproduced in 3 of 8 at `f066eb87`, and in 7 of 8 at `16e159c7`, at a load average above 50.
- **Wrong guess:** The first replay on `16e159c7` was benign, so the recent changes to `Healing` looked like the cause. Printing each of its conditions showed that they held, and that the reader's answer was empty.
- **Cause:** The probe's run ended after the repair, before the Redis command and the response. The scheduler gives such a run a doubt, but `ProbeRunner` dropped it. The oracle compared the empty answer with the serial order's, and concluded that the reader shows the lost write.
- **Fix:** A probe whose recording has a response and whose run has none is repeated once. After a second such run the experiment has failed, which neither confirms nor clears. Failing at once would also end the false report, but would leave a question about a correct flow.
- **Test:** `ProbeRunnerTest.runThatEndsBeforeTheResponseIsNoResult` covers the new check only. The failure was seen in the replays above, and with the fix 16 of 16 replays of the same bundle were benign.
- **Why the run ended early:** See [a run ended while a private server started](run-ends-during-a-server-start.md).
- **Other doubts:** A probe with any other doubt, such as a message that no consumer took, is now repeated and then fails too (`ProbeRunnerTest.runWithAnotherDoubtIsNoResult`). A read that the recording does not cover is no doubt of a probe: it is sent to another entity's keys on purpose, so most probes have one.
- **Seen again:** the rerun of a correct fix once ended with "did not answer in the sandbox", beside the whole test suite. 36 repetitions under load did not show it.
- **Tried and undone (345ae726):** a run with a fresh process waited up to 2 s in real time before it ended without a response. In the only run of `RerunIT` with that wait, the wrong fix `backoff` exited 0.
  Its real timer probably ended during the wait, which removed the doubt about its missing response. That cause is inferred too.
