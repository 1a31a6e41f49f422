# delete-hides-recurrence: a race that recurred just after `delete` got no report

- **Found by** the operator tools' tester, a model. One more lost update followed the deletion within a second, and had no finding after 305 s.
- **Cause.** The leader deferred a witness from before the deletion without telling the collector to drop it. The collector prefers a key that was not replayed,
  so it offered that witness until it expired, together with the recurrence.
- **Fix.** The leader's decision marks the witness as obsolete, and the collector drops it with all earlier ones.
- **Remaining.** A shard keeps one conflict per class and second, so an occurrence from before the deletion can displace a recurrence in the same second.
  Accepting witnesses of that second would instead bring deleted reports back.
- **Tests.** `WitnessQueueTest.witnessesFromBeforeADeletionDoNotHideARecurrenceOnAReplayedKey` and `FindingLifecycleTest.witnessFromBeforeADeletionDoesNotRestoreTheReport`.
