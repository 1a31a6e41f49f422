# Work that left its trace was taken for no work

- **Found by:** a model tester, on `73bf7f3c` (frameworks-5, -6 and -7).
- **How it showed:** Two requests both mark an order paid, and both hand its charge over: to a job by a list or queue of ids, to a listener by `pg_notify`, or to an HTTP client without a hook. The two writes equal one, so the double charge was `refuted`.
- **Cause:** A clearance compared only what a run records, and nothing said that more had happened.
- **Options:** Searching production for equal effects depends on whether the job has run yet, and finds no call of an unhooked client. Running every job after each harmless schedule costs runs for all correct flows. Both were rejected by reading.
- **Fix:** A run now lists its side effects. The agent reports an addition to a list or queue that a field has held since before the request, unless the element carries its task or returns to a pool. The first version counted a pool's connections, which would have doubted each retry of a correct flow. The router reports a call outside the run's traces, and the SQL store a committed notification, also by a routine or trigger. `Clearance` doubts a run that has one of them more often than every serial order, if a repetition agrees. An effect that no serial order has is taken for a report of contention, as for Redis channels.
- **Wrong guess:** The first version still refuted the charge by Apache's asynchronous client. It retried the sandbox's status 503 after a real second, and meanwhile held all five connections of its pool, so the serial runs sent nothing. Such a call now gets status 400.
- **Tests:** `OutsideWorkIT`, and the cases `pending-list`, `queue-of-ids`, `pg-notify`, `jetty-client` and `apache-async-client`, which are `inconclusive`.
- **Cost:** A correct flow whose consumer ignores a repeated hand-over is `inconclusive` until its key is declared `bookkeeping`.
- **Maps and sets** (frameworks-15): Counting every addition would doubt each local cache, and counting new keys would miss an id that a job removes between two additions. A cache is used only by key, while a worker must traverse its map.
  So the agent counts additions to a map or set whose field some method iterates, copies or passes on. `OutsideWorkIT` has a map, a set and a cache, and the case is `pending-map`.
- **A log's reader** (checkouts-3): Debezium's outbox deletes its row in the transaction that inserts it, so no cell shows two events. Such a row is a side effect too (`OutsideWorkIT`, and the case `log-outbox`).
- **A third actor's own race:** `OutsideWorkIT` once doubted `t_logged_fixed` under load. The doubted witness paired a correct request with a faulty one on their common `events` row. Only if production reverses those writes does the prover add a third actor, here the second faulty request.
  The two faulty requests then repeated their row, and the doubt went to the harmless pair. This was read from the failed run's witnesses and the planner. The test's scenarios now have a table each, which avoids that pair, but the product still assigns such a doubt to it. `Clearance` could skip a run in which the third actor races on another key, since that race has its own witness. That rule clears runs and has not been tried on such a witness, so it is not used.
- **Left open:** A hand-over through a number or a library's own structure is not seen.
