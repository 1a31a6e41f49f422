# Three pins lengthened the log

- **Found by** a model's design review.
- **Cause.** Any missing batch pinned every log for an hour, also one that its emitter had never sent. If it then arrived late while a collector joined, all partitions were rebuilt.
  A class without a first offer pinned the log without a limit. A deferred class's five minutes stopped whenever an overloaded leader refused an offer.
- **Fix.** A hole pins only if an absent collector may hold it: for an hour after two departures, and for two minutes after one. A late batch starts no rebuild. Both kinds of class expire after five minutes,
  and that time stops only while no window is decided. An expired class counts as `shed`, and one that was never offered leaves an `incomplete` finding.
- **Cost.** If one copy is corrupt and the other holder is absent for over two minutes beyond the retention, the batch's races are `incomplete` instead of recovered.
- **Limit.** After a restart of all collectors, none knows who left, so the holes of that time pin as before.
- **Test.** `RetentionTest`: `batchThatNoCollectorHasReceivedDoesNotRetainTheLog`, `lateBatchFromItsEmitterStartsNoRebuildOfAllPartitions` and `classThatAnOverloadedLeaderNeverAnswersIsCountedAndStopsRetainingTheLog`.
