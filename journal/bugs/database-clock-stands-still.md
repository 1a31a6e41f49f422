# The database's clock did not advance in a probe or a pause

- **Found by:** a model tester, on `73bf7f3c` (frameworks-1, -8 and -9).
- **How it showed:** A cache row that readers filter by `expires > now()`, or that a job deletes by `expires < now()`, was reported as stale for good, although it lives 10 s. A lease of 1 s by `now()` around 3 s of work made a report `fixed`. So did an idempotency key with the database's minute or the second of `nanoTime`.
- **Cause:** Three experiments let time pass: a probe's delay, a rerun's pause, and the minute between two requests. Each moved the JVM's wall clock, or Redis's expiries, and took the other clocks' standstill for evidence.
- **Options:** PostgreSQL has no setting for its time.

  | Option | Why not |
  |---|---|
  | Doubt every key that a statement filters by the clock | It would lose true reports on any table with a `due < now()` job, and decide no lease |
  | Wait in real time | 60 s for each probe |
  | Subtract the time from the rows' columns | It misses epoch numbers and times in a select list, and changes the compared cells |
  | Replace `pg_catalog.now()` | `current_timestamp`, which JPA sends, is syntax and no function |

  These were rejected by reading, and not measured.
- **Fix:** `StoreSet` holds one `ClockSetting`, which the three experiments set and a reset clears. MySQL gets it by `SET timestamp`, and Redis in its reply to `TIME`. For PostgreSQL, a sandbox's agent replaces each clock function in a statement with an expression that prefers the session's `raceproof.now`. MongoDB's `$$NOW` cannot be moved, so a run that reads it under a setting has a doubt. The minute's offsets also reach `nanoTime`.
- **Wrong guess:** The first version still accepted the key with the database's minute. `ClockBoundary` compared the shifted run with an unshifted one, and the real minute was by then the one that the offsets chose. That run now has the recorded time. A lock whose name the server computes from its clock was in no access either, so the comparison includes the keys that the stores hold after each step.
- **Tests:** `OutsideWorkIT`, `RerunIT`, `PostgresClockTest`, `RedisStoreTest`, `SeedingTest`, and the cases `expiring-row`, `swept-row`, `database-lease`, `database-time-key` and `nano-time-key`. `swept-row` is `benign`. `expiring-row` is an anomaly.
  Only the two cases cover a probe's delay from end to end.
- **Cost:** One more round trip in a sandbox for each PostgreSQL statement that reads the clock. A fix that reads `$$NOW` is never `fixed`.
- **Stored code** (frameworks-16): PostgreSQL's views, routines, policies and triggers keep the real clock. A run under a setting now has a doubt if it reaches one that names a clock function, unless that code compares nothing and only stores the time, as an `updated_at` trigger does.
  Rewriting the definitions would let a correct lease in a routine be `fixed`, but needs the setting before every statement and changes the code that the seed's analysis reads. It was not built. The tests are `OutsideWorkIT` and the case `routine-lease`.
- **Left open:** A column's default keeps the real clock.
