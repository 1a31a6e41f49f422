# The agent's own I/O and locks

## The problem

In two rounds of testing, the agent's own work harmed a service: its queries took the last connection slot, used up a quota, hung a login,
made a driver fail over and filled a pooler. Each earlier fix guarded one query. The rule now is:

**The agent changes no setting of a service's connection, and never waits on a lock or holds a shared resource without a short bound.**

## Options for JDBC

| Option | Result |
|---|---|
| Query each new connection of the service under a network timeout of 2 s (the release) | A driver answers the timeout by moving to another host: 50 of 50 acknowledged inserts missed the primary |
| Query it at its first use, without a timeout | Changes no setting, but `prepareStatement` then waits without a bound behind a paused pooler. Not built |
| Query only on the agent's own connection (chosen) | The service's session shows the same query count with and without the agent: 2 against the release's 10 on MariaDB's driver |

The first guess was that an own connection is harmless. Reading the drivers showed otherwise: MariaDB's `denyList` and pgJDBC's `GlobalHostStatusTracker`
are static, so a failed login of the agent would have sent the service's next logins to the standby. The agent therefore gives MariaDB's and MySQL's drivers one host
at a time, and skips pgJDBC's report on its own threads.

For the catalog, `SET lock_timeout` would stay on a pooler's server connection, an explicit transaction would keep that connection between round trips, and
`setQueryTimeout` sends a cancel request through the pooler. So `set_config(..., true)` precedes each query in its implicit transaction.

One mistake passed all unit tests and several cases: the new `CatalogSession` was not relocated into the hook's package, so in the shaded agent every catalog read failed,
and "no query waited for the lock" was true for the wrong reason. `SqlTopologyIT` caught it, and the cases were run again.

## Every kind of I/O

| I/O | Thread | On a service's connection | Longest wait of a service's thread | Shared resource, and its bound |
|---|---|---|---|---|
| JDBC: identity, settings, account limits | Own, one for each probe | No | 3 s or half the login timeout, only in an account's first 3 s | One slot for each account, for some ms and 250 ms of hand-over. 6 s without a reply |
| JDBC: catalog | Own | No | None | The same slot for 0.5 s and one schema's queries. Each ends after 5 s, or a lock wait of 10 ms (MariaDB and MySQL: 1 s) |
| JDBC: connection kept where logins count | Own | No | None | One slot, only while the account has no limit, the server is at most half full, and no PostgreSQL pooler is between |
| JDBC: repeated login after a refusal | The service's | It is the service's login | 1 s, or 10 s while the own reader has a slot | None |
| JDBC: reading buffered results | The service's | No round trip | None | None |
| Redis: identity, pre-images, `INFO clients` | Own | No | 200 ms, or 1 s once | One slot for each login, until 30 idle seconds, and given up near `maxclients`. 2 s without a reply |
| MongoDB: indexes | Own | No, outside the pool | None | One connection for each round, closed after 30 s at most |
| Kafka, RabbitMQ | None. The agent adds a header to messages | | None | Room below a size limit. Kafka's header is left out above 64 KiB or near `max.request.size`. The limits of a topic or of RabbitMQ are unknown |
| HTTP and gRPC headers | The service's | They are part of its request | None | Room below a server's limits. The header is left out near a likely one |
| DNS for JDBC | Own. The release resolved on the service's thread | | None | |
| DNS for MongoDB | None: the address is that of the driver's socket or channel | | None. With the asynchronous TLS channel, one look-up just after the driver's | |
| Collectors: DNS, TLS and sockets | Own | No | None, and 3 s at the exit | |
| Files: the agent's jar, class path digest, `/proc`, credentials, native library | Start-up or own threads | | The start-up | |
| Files: the kill switch | Own | | None | |
| Class files, through the service's class loader | The loading thread | | As long as the loader takes | |

Two exceptions remain. A login of the agent can take a server's last slot for some ms before it learns that, which the repeated login covers only
for JDBC clients with the agent. A sandbox still queries the service's connection, where it owns the server.

## Locks

A script over the class files listed, for each of the agent's and the emitter's 51 locks, the locks and the foreign methods that are reachable while it is held.
It follows interfaces, but not `Runnable`, so the deferred actions were added by hand, and it leaves out the building of events.

- No two classes' locks were taken in both orders. Three classes take their own lock on another object: `TracedCoroutine` (parent, then child), `JoinTable` (own, then first)
  and `AsyncBranch`, which had no order: see [the deadlock](bugs/branch-lock-inversion.md).
- Foreign code ran under five locks, and no longer does: a server's `setHeader` in `ServerExchange`, an exception's methods in `ClientExchange`, Netty's headers in `ReactorCall`,
  protobuf's descriptors in `LoadedTypes`, and the class loader in `InstalledHook`. The last could deadlock with a parent loader that is not parallel-capable. None was seen to hang.
- Under a branch's lock, only the agent's code and the JDK's collections run. While the emitter is backlogged, a gRPC event that a service's thread builds under its exchange's lock still reads protobuf's descriptors.

## With and without the agent

The groups `host/*-faults` send one pool's writes to PostgreSQL, MariaDB, MySQL and Redis during a stall, a failover, a table lock and at a connection limit,
and compare the answers and both servers' rows. All 16 pass. Of six that were also run on the release, three differed: PostgreSQL's table lock, MariaDB's stall
(10 of 16 rows on the second server) and Redis's connection limit. The second server is no replica, and only PostgreSQL has a real pooler.
