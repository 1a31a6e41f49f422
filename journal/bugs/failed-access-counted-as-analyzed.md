# An exception in a shard left accesses unanalyzed in complete windows

- **Found by** a model's design review. No input from an emitter is known to cause such an exception.
- **Cause.** A batch was marked as seen before its accesses were added, so the resent round skipped it and was confirmed. An exception during pairing skipped an access too.
- **Fix.** The shard continues with the next access, logs the error, and `status` counts that collector's windows as incomplete for a horizon, as after an eviction.
- **Rejected.** Leaving the round unconfirmed. An exception that repeats would then stop the whole cluster's analysis.
- **Test.** `ShardHostTest.accessThatFailsToBeAddedIsDeclaredAndBlocksNoRound`.
