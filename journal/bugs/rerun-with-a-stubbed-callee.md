# A rerun answered for a callee with the reported build's reply

- **Found:** by the model tester of upgrades. A callee had fixed a race. When its next image could not be pulled or started, the report was reopened and posted, and `replay` exited 1.
- **Cause:** A rerun shared the first replay's fallback: if the search with all services is undecided, search again with the others stubbed. A first replay runs the recorded builds, so its stubs are right. In a rerun they repeat the build that had the bug.
- **Fix:** A rerun has no fallback.
- **The same mistake, found by reading:** A Kafka publisher that could not start was taken to be unchanged, which reopened a report that its record key had fixed. That is now `inconclusive` too (`RepartitioningTest`).
  A service that the catalog lacks is still stubbed, as is a publisher whose recorded request fails.
- **Not chosen:** Keeping the fallback for a callee with the recorded classes. A fix may be a setting, which no digest shows.
- **Cost:** A bundle whose callee never runs in the sandbox now reruns as `inconclusive`, where it reproduced. Such a report could not become `fixed` before either. Removing the callee from the catalog restores the stub.
- **Test:** `SliceSearchTest.rerunDoesNotStubACalleeThatFailsToStart`.
