# Detecting a sandbox schema that lacks a constraint

## Problem

Check-then-insert is correct under a unique index. If the catalog's dump predates that index, or Hibernate creates the
sandbox's tables while production's index was added by hand, the replay commits both rows and reports a race that
production cannot have. The only guard was a recorded duplicate-key error, which `ON CONFLICT DO NOTHING` never raises.

## Options

| Option | Verdict |
|---|---|
| Document the requirement | The earlier state. A false report under defaults |
| The sandbox node connects to production | Rejected: it would need credentials and a route |
| Query on the service's connection, at a table's first write | Rejected: it delays a request, and an error aborts a PostgreSQL transaction |
| Query when the pool opens a connection | Rejected: the first connections precede the migrations, and the next may come 30 minutes later |
| A background thread with its own short connection | Chosen |

A digest would be smaller than the constraints' text, but could not name what is missing. A write carries the text for its
own table, and a digest of the whole schema for the tables that only a replay writes. Comparing only that digest would
let one unrelated table make every finding inconclusive.

Definitions are compared without names, casts, quotes and parentheses, because PostgreSQL prints a restored
`IN` check differently from the original, and MySQL differently from MariaDB.

Whatever the catalog shows, a recorded refusal must recur when a run repeats the writes that preceded it.

## Constraints that were missed

| Case | Cause | Change |
|---|---|---|
| A unique index on a partition | Partitions were skipped, because their names change with time | They count for their root table, as "on every partition" where that holds |
| A write through a view, a routine or a partition's own name | Only modelled writes were checked | The whole schema's digest must match |
| A trigger that MySQL hides | A refusal had to be recorded, and a trigger may repair silently | `SHOW GRANTS` tells whether the list is complete; if not, `inconclusive` |
| An index that another process added in the last minute | One read a minute | A write starts a read |

The trigger rule costs every finding on a MySQL table whose user lacks `TRIGGER`. Trusting the operator's dump was rejected, since a stale dump is the
very problem.

For the young index, an exact answer needs a read after every write. Holding events until the next read would add seconds to each report and
fill the agent's budget, and a connection kept open by 2,500 processes is not acceptable. A token bucket gives rare writers an exact answer: the emitter
waits up to 1 s for the read. Busy writers keep a window of 5 s or more, and their events never wait.
