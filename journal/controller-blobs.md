# Blobs and bulk reads on the leader

## Problem

Reading the code showed that every status request built all findings under the lock that heartbeats need. Candidates of up to 4 MiB crossed
Raft as Base64 in JSON and were parsed under that lock, and each snapshot copied every blob. Proofs were about to hold whole runs.

## Blobs

| Option | Decision |
|---|---|
| Binary Raft entries, or Ratis's state machine data | Rejected unbuilt: a map change would still queue behind megabytes in the same stream |
| Candidates stay on their collector until a worker fetches them | Rejected unbuilt: reports outlive collectors, so a second mechanism would be needed |
| Content-addressed files, fsynced on a majority before the command | Built |

Deletion is the hard part. A follower that is behind cannot tell garbage from a blob of an entry that it has not applied, so it asks the
leader, which answers from a linearizable read. The grace period between a write and its commit counts scans, not time, so a paused process
cannot outlast it. Transitions no longer delete anything: a blob lives while the state names it.

A controller is ready only after it has fetched what its peers can supply. It may vote earlier, because a leader reads missing blobs from its peers.

## Bulk reads

A second lock for findings would have touched every service, and counters would have to follow suppressions, which depend on the
configuration and the date. Scans instead release a fair lock every 256 elements.

With 50,000 signatures and status requests 20 ms apart, this is the latency of 500 node reports, which take the same lock as a heartbeat. The
runs alternated, in one process without Raft, on a 32-core machine at a load average of 70.

| Build | 90th percentile | 99th percentile |
|---|---|---|
| 0.1.0 | 60, 90 and 56 ms | 95, 210 and 105 ms |
| Chunked scans | 2.5, 3.9 and 1.5 ms | 12, 14 and 7 ms |

A status request still costs the same CPU, and still describes all emitters in one critical section, so that the ledger is consistent.
