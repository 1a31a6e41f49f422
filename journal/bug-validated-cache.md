# A stale copy that its reader bypasses was reported

- **Found by** the tester of fresh flows, a model.
- **How it showed.** In `renewcache`, a summary loses an update. Its only reader compares the summary's count with the list of payments, and recomputes on a mismatch. The report was `low`.
- **Cause.** `Healing` recognized a detecting reader by its commands. This one branches in memory.
- **Fix.** `BypassedCopies` edits the copy. The race is `benign` if a differing value decides the answer after a reference but not after the suspect run, and all answers equal the reference's.
- **Cost.** Further probes for up to four cells, for a reader that also reads the source and answers correctly.
- **Open.** If the copy is stale in the seed, the reader bypasses it after the references too, and the report remains. `renewcache` still got it in 2 of 6 runs.
  In the one that was inspected, the sandbox's list started with one element, although production's was empty. The probable cause is that the seed follows the later of two overlapping `RPUSH` replies. No fix was tried.
- **Test.** `RecoveringReaderTest`, with a `@KnownBug` for the open part, and the group `open/validated-cache`, which fails only in some runs.
