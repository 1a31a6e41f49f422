# `AgentLifecycleIT` counted the commands of an exit without checking its last seal

- **Found by:** one full run of `bin/test` at a load average of 150 (check-18).
- **How it showed:** Redis had executed 10 commands, and the collector had 9 and no gap. The test took 39 s instead of 2.
- **Cause (inferred):** An exit waits 3 s for its last batch. After that timeout the collector has no last seal, and takes the rest for a loss of unknown size, as after a kill. The test demanded a complete record all the same.
  That run's output was not kept, so it is not known whether its last seal arrived.
- **What was ruled out:** 134 exits on saturated cores all had their last seal and correct counts. So had 14 exits whose thread stopped right after its tenth command, as that run's must have.
- **Fix:** In the test. It checks the first exit that has a last seal, with the same bounds, and fails with the processes' output if three in a row have none. It did not require a last seal before. [Another model reviewed it](../review-of-changed-tests.md#a-third-review-after-fcc82b30).
