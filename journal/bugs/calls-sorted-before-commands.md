# Callers multiplied the schedules of a race under a lock

- **Found by:** the first run of the [corpus's variations](../irrelevant-changes.md).
- **How it showed:** Behind four proxies, correct flows with a row lock were `inconclusive` with "the first 160 schedules did no harm": `writethrough`, `cartonreceipt` and `taxreceiptnumber`. Each such job held a slot for over a minute. Their subtrees have about four schedules.
- **Cause:** The search sorts a run's operations by the completion of its commands. A call had no time and stayed with its predecessor, so the leading calls of all actors came first.
  A run that waited for a lock then seemed to leave its schedule at a call. The search took the calls for the lock, made them all conflict, and tried their orders.
- **Fix:** Operations keep the order of their release, and only a command that waited moves to its completion.
- **Test:** `ScheduleSearchTest.runsNoFurtherSchedulesBehindPassThroughServices` failed without it. `reachesEveryOutcomeBehindPassThroughServices` passes either way: the fault cost runs, and hid no outcome in 500 model programs.
- **Cost:** None.
