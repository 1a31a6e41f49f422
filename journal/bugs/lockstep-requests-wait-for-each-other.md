# Requests in lockstep were undecided on separate machines

- **Found by:** the job logs of the fourth peak, where 24 of about 110 first searches ended with "Clock uncertainty leaves each request possibly waiting for the other". A model tester also saw five double charges end so on saturated cores.
- **Cause:** two requests that call the same stubs within the clocks' uncertainty, about 8 ms, may each have waited for the other's call. Both cannot be true, so a run breaks one of those orders. Every such run was a doubt, unless production showed the order of each of its conflicts, those on metrics and caches included.
- **Fix:** the run's feasibility is now `UNCERTAIN`. That is no doubt if the run does no harm, since more schedules only strengthen a refutation. A harmful one counts if the checker finds it witnessed, and is a doubt otherwise.
- **Rejected:** ignoring only the inert keys. Two writes in lockstep have no shown order either, and the checker already knows when they are interchangeable.
- **Test:** `SlicedCheckoutIT.provesARaceInLockstepWithUncertainClocks`. It fails if every uncertain run is a doubt. Its first three forms did not, because the search then proved the race with all services, and so without stubs. No test covers the harmless runs. A saved stale fill with 60 ms of uncertainty went from `inconclusive` to `observed`.
