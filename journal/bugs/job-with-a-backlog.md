# A job with a row limit clears a race that it reaches only after its backlog

- **Found by** the stores' tester, a model (stores-6).
- **Shown by** a job that deletes 100 of 2,000 cached rows every 15 s. The stale row lasted five minutes, and the finding was `benign`.
- **Cause.** The sandbox holds only the raced row, which is always within the limit.
- **Fix.** A job's repair has an objection if its probe limits a SQL or MongoDB statement on the key's table. A lookup of one row by an identifier is exempt. The finding is an anomaly, because the same job is correct without a backlog.
  The tester's case expected a report. It now accepts an anomaly too, and still fails on `benign`.
- **Rejected.** Comparing the example's row count with its limit. An example may be days older than the backlog.
- **Cost.** A correct job that pages through a table with `LIMIT` gives an anomaly instead of `benign`.
- **Remains.** A limit on another table, `Statement.setMaxRows`, a limit in the job's own loop, and a Redis job that reads one page of `SCAN` are not seen.
- **Test.** `IndirectRepairTest`, `PossibleRepairTest`, `SeedingTest`, and `finds/stores/limited-job`.
