# Processes give one store different identities, without a gap

- **Found by** a model tester of the store clients, in three forms. Each missed all of its lost updates.

| Shown by | Cause | Fix |
|---|---|---|
| A MariaDB replica's promotion, after the pools had moved to it | Each process learned the new id at its own next read, once a minute | A driver's reconnect or a write to a replica starts a probe. After a move from a primary to a replica, probes repeat each second, and writes are gaps |
| A proxy that moves to a promoted Redis replica | The probe's socket stayed on the former primary | It reconnects after the service has, at most once a second |
| A first Redis probe that takes 1.9 s | Commands were recorded under the address | The emitter waits up to 2.5 s for the first id. After that, the command is a gap until three probes have failed |

- **Rejected.** Recording SQL accesses under both identities, as for Redis. Older collectors would not merge them, and a race across two primaries is `inconclusive` anyway.
- **Test.** `ServerMonitorIT` and `ServerIdentityTest`.
- **Cost.** Up to one login a second for two minutes after a failover, and for as long as a service writes to a replica.
- **Left.** Statements in the few ms between a reconnect and the probe's answer have the former identity. A failover behind a proxy that keeps its clients' connections is still seen only within a minute.
