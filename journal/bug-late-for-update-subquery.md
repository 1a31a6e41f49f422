# late-for-update-subquery: an insert behind a locking subquery is cleared

- **Found by** the last fixes' tester, a model. `INSERT ... WHERE NOT EXISTS (SELECT ... FOR UPDATE)` booked twice on PostgreSQL in 3 or 4 of 4 trials.
- **How it showed.** The race was `refuted`, and a reported check-then-insert that was changed to this statement became `fixed`.
- **Cause.** `SubqueryConflicts.hasUnlockedSubquery` exempts every locking statement, but PostgreSQL locks nothing for an absent row.
- **Still open** (`for-update-subquery`). No fix was tried.
- **Test.** The group `open/for-update-subquery`, which is expected to fail.
