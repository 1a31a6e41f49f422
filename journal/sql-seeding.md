# Seeding a private database

## Problem

A recording shows parts of rows. `SELECT count(*)` shows none, an `UPDATE` shows only that a row exists, and the schema
demands values for `NOT NULL` columns and parents for foreign keys.

## Options

| Option | Verdict |
|---|---|
| Pre-image queries on the service's connection, as for Redis | Rejected. An error aborts a PostgreSQL transaction, an extra read fixes a MySQL snapshot earlier, and columns that the service never reads would leave it. Rate-limited probes would also miss a race that harms once |
| Require a data snapshot | Supported, not required. Rows that were created seconds ago are never in it |
| Derive what the results imply, fill the rest with marked placeholders, and reject any run that depends on one | Chosen |

A placeholder may reproduce a recorded result: three anonymous rows for `count(*) = 3`, one row that holds a whole
sum. It may not answer a new question. After a recorded sum, a count of the same rows makes the run `inconclusive`.

## What went wrong

The first version trusted any repeated statement. Five of 14 new bugs were then missed, four of them as `refuted`:
`quantity - reserved`, `sum(CASE ...)`, a count in a subquery, a count over a left join, and a `now()` window. The seed
gave those queries other results than production had, and nothing compared them. Each form now has a derivation, and
the first query on a table must return its recorded result, so that the next unknown form is `inconclusive`.

A more general repair is to run each recorded query in the private server and adjust rows until it matches. It was
not built, because it would execute SQL from a bundle with the server's full privileges. Only the services' own code
sends recorded statements.

A count and an update can concern the same row without showing it, as with two doctors going off call. New anonymous
rows for the count hid that race. A row that the requests change now becomes a member first, unless a known cell excludes it.

## The server

- Resets rewrite only the tables that differ, through one connection. Cloning a template database would end the pools'
  connections.
- Lock waits needed no code: a backend that waits on a lock is a waiting thread to the quiescence detector. PostgreSQL's
  `deadlock_timeout` is 1 ms, so that a deadlock resolves within a step.
- The recording carries the default isolation level and `innodb_snapshot_isolation`. A server without that setting
  allows lost updates that production refuses, which would be a false report.
- Errors in the schema script were at first ignored. A missing extension would then drop an exclusion constraint without
  notice, so all but a list of harmless errors now stop the replay.
- Creating the data directory took 0.8 s for PostgreSQL 15, 0.9 s for MariaDB 10.11 and 2.6 s for MySQL 9.6 (one run
  each), once per sandbox and server.

## Collations, averages and the clock

`name = 'Bob'` returned the row `bob`, which the model took for a contradiction. Folding every key to lower case would have changed the keys in users'
declarations and reports. Comparisons now follow the column's collation, and keys keep the first spelling seen. On MySQL the agent adds a folded copy
of a key so that the two spellings meet in one shard. That copy would have escaped the scrubbing of credentials that are recognized late, so the scrubber drops it.

An average was seeded as one row with that value, which a `bigint` refuses. It is now the fewest integers whose average rounds to it: 4, 4 and 5 for 4.3333.

Noise is found by repeating a run, so `NOW()` in whole seconds differed at random. A frozen clock would make `updated_at` a broken version token and
invent a lost update. MySQL's clock therefore advances 1 ms per statement from a fixed start. PostgreSQL's cannot be set; with a `timestamp(0)` column, a perturbed run waits a second.

## Rows that only other requests show

Blind set 2 left the bug `splitshipment` inconclusive: only its serial runs update a row that no statement of the candidate reads. The
existing lookup sought only reads, by the same process, under the whole predicate's key. It now falls back to any process's accesses to one
term of the row's unique key, and an earlier `INSERT` adds its row with the schema's constant defaults.

| Flow (one run each) | Before | After |
|---|---|---|
| `splitshipment` | Inconclusive | Confirmed |
| `escrow`, `lockout` | 1 inconclusive each | None |
| `productcard` | 2 inconclusive, for `price` | 2 inconclusive, for `updated_at`, whose default `now()` no recording shows |

A write under another key may lie between the `INSERT` and the race. So a default is not used for a column that a recorded statement
filters on, or if the row contradicts a recorded cell. Counts that no derived rows reproduce are another kind, and remain open.
No index covers keys, so the 512 searched batches span less time as a cluster gets busier.
