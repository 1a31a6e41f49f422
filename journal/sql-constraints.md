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

A constraint that another process adds is unknown for up to a minute. For that interval, and for triggers that MySQL
hides, a recorded refusal must recur when a run repeats the writes that preceded it.
