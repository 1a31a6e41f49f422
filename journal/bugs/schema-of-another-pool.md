# A pool's statements get another pool's schema

- **Found by** a model tester who reviewed [the agent's own connection](login-probe-failover.md). The release was right.
- **Shown by** three pools with one URL and user, each with a `currentSchema` property. A lost update in the second pool's schema was `inconclusive`: "the recording does not show the rows eu.wallet:id=6". The release, and one pool alone, reproduced it.
- **Cause.** The agent asks for a connection's settings once for each URL and user, with the properties of the latest login. The seed then went into the last pool's schema. An isolation level or time zone from a property was shared in the same way.
- **Fix.** The properties that set a session's schema, variables, isolation level or time zone are part of the account's key, as the URL's options already were.
  Other properties stay out, because one that differs for each connection would make every login wait for a first probe.
- **Test.** `ServerMonitorIT.poolsWithOneUrlKeepTheSchemasOfTheirProperties`, and the case `schema-property` of `cases/finds/clients`.
- **Cost.** Each such pool has its own probes and its own share of a query quota, as a pool with its own URL does.
