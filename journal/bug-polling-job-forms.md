# Three more forms of job leave a lost update `inconclusive`

- **Found by** the clients' tester, a model. It is still open, as part of `task-forms`. Each remedy wrongly points to the catalog's settings.

| Form | Cause, by reading |
|---|---|
| A scheduled job calls `drainTo(batch, 1)` | `Loops.isAwaitingBatch` accepts only a worker, not a job's run |
| A scheduled job submits its polling loop to an executor | The polling task names no job, so no replay runs the job |
| A request starts a periodic task and cancels it after one success | The task becomes a job, which the sandbox never starts |

- **Fix.** None was tried.
- **Test.** The group `open/task-forms/polling`. Each form lost a deposit in 6 of 6 rounds without a report.
