# A sandbox sorted its starting processes by a changing key

- **Found:** in [a run with 400 services](../peak.md#the-real-number-of-nodes-with-one-live-cell). Three replays ended `inconclusive` with "Comparison method violates its general contract", and one was a planted lost write.
- **Cause:** `Startup` sorted the processes by whether their port was open, and read that in each comparison. Java's sort checks consistency from 32 elements on, which only the validation of a deep checkout starts at once.
- **Fix:** Two passes, without a sort. No other sort of the product has a key that another thread or process changes.
- **Test:** None. The failure needs 32 JVMs, one of which opens its port within a sort's few milliseconds.
