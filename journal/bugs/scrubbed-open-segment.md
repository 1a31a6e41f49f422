# The Raft scrubber deletes a segment that is being created

- **Found by** `RaftNodeTest`, in which a voter's replica stopped in two of nine runs on a busy machine: "Failed to create file log_inprogress_0".
- **Wrong guesses.** Another process had emptied the temporary directory, or Ratis's snapshot installation raced with its log. Ignoring the exception in the test's poll would have hidden it.
- **Cause.** `LogSegmentPath.getLogSegmentPaths` deletes an open segment of size zero, since Ratis calls it only at start-up. The scrubber called it beside the running log.
  A deletion just after Ratis's own check would have left a voter appending to an unlinked file. No release has the scrubber.
- **Fix.** The scrubber lists the directory itself and omits empty files.
- **Test.** `RaftStorageTest.scrubbingKeepsAnEmptyOpenSegment`.
