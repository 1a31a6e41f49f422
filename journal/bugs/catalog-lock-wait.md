# A table lock lets the catalog readers fill a pooler

- **Found by** a model tester of the store clients.
- **Shown by** a migration of an unused table behind PgBouncer with 4 server connections: 16 requests completed in 40 s, against 320 without the agent.
- **Cause.** `pg_get_indexdef` waits for each table's lock, for 30 s, on a server connection that the service needs.
- **Fix.** `CatalogSession` has the server end each query after 5 s, or a lock wait of 10 ms, or 1 s on MariaDB and MySQL. MariaDB then omits the table with only a warning, which counts as a failure.
  A connection reads schemas for 0.5 s, and pauses twice as long before the rest.
- **Test.** `sql-table-lock` of the differential suite, and `ConstraintMonitorIT`.
- **Cost.** During a lock the last read stands, so a `predicted` race is `inconclusive`. A catalog whose query takes over 5 s stays unknown. Many schemas take three times as long to read.
