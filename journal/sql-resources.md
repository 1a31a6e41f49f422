# SQL rows and predicates as resources

## Problem

Analysis pairs accesses by the hash of one key. A SQL row has no single name: one service reads it by `sku`, another
updates it by `id`, and a check-then-insert shares no row at all. The oracle, in contrast, needs each write to name
exactly the snapshot entry that it changed.

## Options

| Option | Verdict |
|---|---|
| One resource per table | Not built. Every pair of requests conflicts, so the few witnesses kept per signature are almost always about different rows |
| Read the primary keys from JDBC metadata in production | Not built. It adds queries to the service's connections, and still does not name the row of `UPDATE ... WHERE sku = ?` |
| Name resources by `table:column=value` terms, without the schema | Chosen for production |
| Resolve exact rows in the sandbox, from the schema and the rows before and after the run | Chosen for the oracle |

The two stages have different costs of error. A wrong term in production costs a replay or a candidate. A wrong row in
the sandbox could cost a false report. So production may guess, by column names, which values identify a row, and may
assume that a write affects a predicate which the same request has just read. The sandbox discards all of those accesses
and derives them again.

## Writes belong to the commit

Other requests see a write at its commit, so the `COMMIT` event repeats the transaction's writes and carries their
accesses. That made eviction-before-commit and publish-before-commit ordinary cases for the existing rules. Three
corrections came from replays:

- A failed guarded update first had its access at the statement. A lost claim then had another site than a won one, and
  the oracle's comparison of the two never matched. Failures now settle at the transaction's end too.
- With no access at the statement, the search preempted a transaction only before its commit. Hibernate rewrites an
  element collection by `DELETE` and `INSERT`, and the update is lost only if the other request commits before the
  `DELETE` executes. A write that selects rows by a non-unique predicate now also reads that predicate when it executes.
- At repeatable read, a query returns old values after the other request's commit, which does not look like a stale
  read. Its accesses move to the query that fixed the snapshot.

## Generated keys

Giving each insert its recorded key needs a session variable on MySQL, a sequence change before each statement on
PostgreSQL, and does not work for Hibernate's pooled allocator, whose state outlives a run. Instead every private
sequence starts at 909,000,000 and is never reset, statements that fetch from a sequence are not steps, and such numbers
are masked wherever a service copies them.

## Results

The fleet's SQL rows (9 bugs, 17 twins) passed on their first complete run on PostgreSQL 15, MariaDB 10.11 and
MySQL 9.6. They were written together with the model, so that says little. A Spring Boot 3.5 application with JPA and
JdbcTemplate was then written in two batches, with model-labelled bugs and correct endpoints. It is not in the repository,
and it was written with knowledge of the detector.

| Batch | Bugs found at first | After the fixes | Correct endpoints reported |
|---|---|---|---|
| 1 | 11 of 16 | 16 of 16 | 0 of 16 |
| 2 | 6 of 14 | 13 of 14 | 0 of 14 |

| Kind of miss | Count | Fix |
|---|---|---|
| A second payment or shipment row counted as a log entry | 2 | `InsertedRows`: amounts, returned ids and readers make a business record, unless the table is named like a log |
| `max(number) + 1` twice: both requests do the same in every order | 1 | A new row's column that was computed after reading that column is a decision |
| A row inserted and deleted in one run is in no snapshot | 1 | Such rows get a key too |
| Element collection | 1 | Above |
| The seed did not reproduce a computed result or a count's members | 6 | See [sql-seeding.md](sql-seeding.md) |
| A cold process's first run ended early | 1 | Not specific to SQL; an unanswered request now makes a run inconclusive |
| A compare-and-set whose result is ignored | 1 | Left `inconclusive`: a best-effort update looks the same |

The compare-and-set was later covered by the rule for ignored conflicts, which was written for Redis. It stayed on the
list of misses until a test on both engines showed that it is found.

## Business records without names

The first rule called a table a log if its name had one of 13 words, and a column an amount if it had one of 5. A table
`order_remarks` with a reader was a false report, and a column `total` a miss.

| Evidence considered | Verdict |
|---|---|
| Any reader in the fleet | Not enough: an order's history has a page too |
| A reader that mutates | Right in principle, but a payment that is only listed has none, and the collectors do not track it |
| Any copied number | Not enough: an audit row copies the operator's id |
| Later updates by requests | Kept. Updates by a background task are not evidence, because an outbox has them |
| The row narrates its request | Kept in place of the name. A log entry must say what happened, with a word from the code or the new status |

`(order, 10.50, 'captured')` and `(order, 10.50, 'paid')` remain the same row by behaviour. Without a reader, a returned key
or an update, both are now `inconclusive`, where the names reported the first. One use of names is left, and can only
withhold a report: a number in a column that the resource model takes for an identifier is no quantity.
