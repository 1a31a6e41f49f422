# After 32 words in a path, a race was only an anomaly

- **Found:** by `bin/fault-test --scenario restores`. Its last eight lost updates were anomalies, because "production did not perform actor A's command". The test had passed 1,024 paths by then, which the manual knew only as a limit of the test.
- **How it shows in plain use:** A service without Spring's routes serves `/deposit/NAME` for 40 users, and then loses a deposit.
- **Cause:** Production's agent had taken that position for an id, and named the endpoint `/deposit/{}`. The sandbox's process had seen one word, and named it `/deposit/zoe`. A code site includes its endpoint, so no replayed event matched a recorded one.
- **Fix:** The sandbox passes the recorded endpoint in a header, only if it generalizes a word of the request. Comparing sites loosely instead would have changed some 30 comparisons.
- **What remains:** A sandbox's process that has itself seen over 32 words in a position, where production's instance had not, differs in the other direction. That was not run.
- **Tests:** `LocalTestbedIT.requestKeepsAnEndpointInWhichProductionTookAWordForAnId`. The case `finds/operator/race-after-many-words` failed before the fix.
