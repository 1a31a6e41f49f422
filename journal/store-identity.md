# The identity of a store

## Problem

A store was its address. A request that read from a replica and wrote to the primary touched two stores, the sandbox started
two servers, and the race was `refuted` while production held the damage. A catalog entry with Cluster or Sentinel settings did not start.

Agents do not talk to each other, and the identity selects the shard. So every client must compute the same text alone. A
*split* (two texts for one store) hides races silently. A *false merge* can prove a race between independent copies.

## Options

All were compared by argument; only the chosen ones were built.

| Option | Verdict |
|---|---|
| Declared aliases | Nobody keeps them current for 400 services |
| The database name alone, with replay deciding | Never splits, but sidecar caches and shards fill each signature's witnesses with pairs from different servers |
| A replica reports its primary's address | Compatible with old agents, but a Kubernetes service's address is not the pod address that the replica knows |
| The id of the replication history | Chosen |

**PostgreSQL** has `system_identifier`, which an unprivileged user can read. A restored backup has it too, so each event also
names the primary's process, and two writable processes in one witness are `inconclusive`.

**MySQL and MariaDB** have no id for a replication set. The smallest UUID in `gtid_executed` changes at a failover and with an errant
transaction. A primary therefore always reports itself, which cannot split by privilege, and a replica derives its source.
MariaDB replicas know only a `server_id`, which is 1 on most standalone servers, so it is used only with a binary log.

**Redis** has `master_replid`, which changes at a restart, a failover and the first replica. It is probed each second. twemproxy
closes the connection on `INFO`, which would fail a request, so a client that has sent no keyless command itself gets the probe as
a script on a fixed key. That path is tested against Redis only. A cluster has no id. The smallest node id was considered, but a
key lives in one shard, so per-shard ids lose only a race across a slot migration.

The known cost: an ACL user without `INFO` falls back to the address, and splits from users with it. `CLIENT INFO`'s `laddr` needs no
privilege, but does not join a replica to its primary.

## In the sandbox

The old mechanism rewrote the recording to the catalog's address, and could not express one store at two addresses. Addresses now
form groups with one private server each, merged when a recording or a live command shows that they are one store. Runs are renamed to
the recording's identities instead, so a bundle's seed, runs and traces use the same names. A merge that stops a server with clients
restarts the warm processes, once per sandbox.

Emulating replicas for `ReadFrom.REPLICA` would need a role per address, which a failover makes stale in a warm sandbox. The Lettuce hook
reads from the primary in replay instead.

Overlooked at first: reader examples are kept for weeks and were matched by identity, so a Redis restart would have hidden every reader.
They now match by engine, database and key pattern.

## Lettuce's lazy connections

A cluster connection writes the first commands to a node from the event loop, once connected, and does so again after `MOVED`. Those commands had no task.
Blocking the caller until the node is connected would change an asynchronous service, so the task and site are saved with the command. In replay it does block.

## Checks

`RedisTopologyIT` sends one pair of requests each to 9 bugs and 9 fixed twins: a replica, a failover, Sentinel and Cluster with
Jedis, Lettuce and Redisson, and a moved slot. `SqlTopologyIT` has 3 and 3: a PostgreSQL standby, PgBouncer with an alias, and a MariaDB replica, all
as an unprivileged user. All 12 bugs were confirmed and all 12 twins refuted. ProxySQL, Galera and a SQL failover were not run.

Run once, outside the suite: a MySQL 9.6 primary and its replica gave one identity to both root and an unprivileged user, and one Redis and one PostgreSQL
bundle of 0.1.0, whose identities are addresses, reproduced.
