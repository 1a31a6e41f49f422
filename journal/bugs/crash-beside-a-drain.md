# With a draining collector, one crash stops all ingestion

- **Found by:** a model tester, in `16e159c7` (operations-8 in [the list](../bug-status.md)).
- **How it showed:** Of three collectors, one was drained and still ran when another crashed. The remaining two refused every batch. A `drain` while another collector is down has the same result. No alert suggests `undrain`, and one suggests retiring a healthy emitter.
- **Cause:** `NodeService` drains without a check, `ClusterMap` uses draining collectors only if no other is left, and `Replicator` refuses copies while it drains.
- **Fix:** A draining collector is a *standby*, as a restarted one already was: it stores the second copies of a collector that has no active peer, and is not `drained` meanwhile. Giving it partitions again was rejected, because the controllers do not know `--copies`.
- **Test:** `SecondCopyTest.drainingCollectorStoresCopiesWhileNoOtherCan`.
- **Cost:** A `drained` collector becomes `draining` again while it is needed.
- **Case:** `finds/operator/crash-beside-drained`, `finds/operator/drain-without-peer`.
