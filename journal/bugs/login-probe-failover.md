# The agent's queries on a new connection make the driver fail over

- **Found by** a model tester of the store clients. It also covers a connection that was never recorded after one stall, and the known wait behind a paused pooler.
- **Shown by** replies 2.2 s late while a pool connected to `jdbc:mariadb:sequential://primary,standby`: 50 of 50 inserts were acknowledged, and the primary had none.
  With `autoReconnect=true`, 10 of 10 lost updates had no finding and no gap.
- **Cause.** The agent gave the service's connection a network timeout of 2 s, and assumed that a timeout closes it. A driver may reconnect instead.
- **Fix.** `ServerMonitor` asks on the agent's own connection: see [the design](../agent-own-io.md). Every connection gets its handler at once. While the server is unknown, each statement is a gap with its key patterns.
- **Test.** `mariadb-session-queries`, `mysql-session-queries` and `sql-host-status` of the differential suite, `CatalogLoginTest`, and the groups `host/*-faults`.
  `sql-host-status` guards the new design, and passes on the release.
- **Cost.** One more login after a service's, at most once a second. An account without a second slot leaves gaps, where its findings were `inconclusive`.
  A connection's settings are those of the agent's latest one, so a change of the server's defaults is seen up to a second late, or ten minutes if logins count.
