# A rerun gave both requests one clock and one pod name

- **Found:** by the model testers of verdicts and rollouts. An idempotency key `ORDER-SECONDS`, and a lock named after `-Dnode.id=$(POD_NAME)` or a StatefulSet's index, counted as fixes.
- **Cause:** New clock readings derive from the recorded start, which two racing requests share to the second. `catalog import` expanded `$(POD_NAME)` to the workload's name and
  imported the index as an empty text, and options inside a variable were no settings.
- **Fix:** A harmless rerun is repeated with a minute's start between the requests, if a call or key depends on the clock. The import names the pod `WORKLOAD-0` with index 0,
  and the second instance varies embedded options and each setting that contains that name.
- **Rejected:** The start of a day would expose coarser keys, but would also expire recorded sessions and offers.
- **Cost:** Two more runs in each harmless rerun, and a second search if they differ. An imported entry has another `POD_NAME`.
- **Tests:** `RerunIT` with `lock-of-second`, `ServiceSettingsTest`, `InstanceIdentityTest`, `CatalogFilesTest`.
- **Longer periods:** A key that holds the hour or the day still passed. A first fix tried the start of the recorded hour and of its UTC day, which left a month, a week and every other time zone. A list of periods cannot end.
  The rerun now runs one request 400 days earlier. If a word of a call or key changes that lasts from one minute to the next, bisection finds the minute at which it changed, and the search is repeated across that minute.
  It moves the clocks back, so that no recorded deadline has passed. That costs two runs, and 22 more and a search for each such period. `RerunIT` has `lock-of-day`, `lock-of-local-day` and `lock-of-month`.
