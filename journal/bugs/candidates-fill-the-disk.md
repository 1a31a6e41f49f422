# Queued candidates fill a shared disk, and their retries keep the log from freeing it

- **Found by** the model tester of the limits.
- **Shown by** disks of 900 MiB without a free byte after 90 s of correct traffic. Ingestion was still refused eight minutes later.
- **Cause.** The queue's limits ignored the disk. A failed submission was repeated every 2 s without end, and retained the log meanwhile.
- **Fix.** On a small disk each byte counts for more in `QueueCapacity`, so that all its limits shrink together and the queue takes half of the space beyond 256 MiB.
  An assembly stops retaining a half-full log after 30 s, and submissions back off. An assembled candidate is still submitted, and the others become incomplete if their traces are deleted.
- **Test.** `UntestedClassTest.queueLeavesRoomOnASmallDiskAndCountsWhatItSheds`, `WaitingAssemblyTest.failingSubmissionsBackOffAndReleaseAHalfFullLog`.
  In the case `shared-disk`, 445 MiB stayed free from the end of the load on, and the later race was reported after 16 s.
- **Cost.** Small disks shed classes sooner, with a count and an alert. Only the leader's disk is measured, and kept candidates and proofs are outside this limit.
