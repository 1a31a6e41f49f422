# With a draining collector, one crash stops all ingestion

- **Found by:** a model tester, in `16e159c7` (operations-8 in [the list](../bug-status.md)).
- **How it showed:** Of three collectors, one was drained and still ran when another crashed. The remaining two refused every batch. A `drain` while another collector is down has the same result. No alert suggests `undrain`, and one suggests retiring a healthy emitter.
- **Cause, from reading:** `NodeService` drains without a check, `ClusterMap` uses draining collectors only if no other is left, and `Replicator` refuses copies while it drains.
- **Fix:** none yet.
- **Case:** `open/operator/crash-beside-drained`, `open/operator/drain-without-peer`.
