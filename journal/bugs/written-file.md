# A repeated file export was refuted

- **Found by:** a model tester, on `a593721b`, as a lead (checkouts-9).
- **How it showed:** Two requests passed one check, and each wrote a debit file for the bank. The race was `refuted`.
- **Cause:** No cell holds a file, and a run did not list it as a side effect.
- **Fix:** In a replay, a file that a request opens for writing is a [side effect](work-outside-the-trace.md), counted by directory. Exclusive creations and `FileChannel.open` do not count, because a correct file lock repeats them under contention.
- **Tests:** `OutsideWorkIT`, `finds/checkouts/file-export`.
- **Cost:** A correct flow that writes one file twice under overlap is `inconclusive`.
- **Left open:** A file that is created exclusively, opened as a channel or kept open is not seen.
