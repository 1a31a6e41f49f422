# A cached token cost one process start for each run

- **Found by:** a model tester, on a public Spring shop whose payment service fetches a client-credentials token on its first request.
- **How it showed:** The shop's oversell was `inconclusive`, because its replay exceeded 240 s after seven runs. In the case `finds/newcomer/cached-token`, one such call raised a proof from 1 start to 68.
- **Cause:** The first run on a fresh process made the call and its repetition did not. Any such difference counted as leaked state, so every later run got fresh processes.
- **Fix:** `LazyLoads`. If the repetition only omits reads and calls that production's requests did not make either, and takes production's path, those become part of a fresh process's start. They are released at once, and are no steps. The report's run on fresh processes therefore has the same steps as the warm ones.
- **Rejected:** Discarding the first run. The extra call shifts the schedule's operation counts, so the fresh reproduction would differ and restart everything again. Hiding the load on warm processes too: a reload there may be a reaction to the race.
- **Wrong guess:** The first version required a fetched event for the load. The case's token comes from a catalog service, which simply became live, so nothing was fetched and the case still took 68 starts.
- **Tests:** `LazyLoadsTest`, `SlicedCheckoutIT.reportsAndRerunsARaceBesideALazyLoad`, and the case, which now takes 4 starts and 44 runs.
- **Open:** A load that first happens on a path that only another schedule takes still restarts every run. So does a rerun whose load is a `POST` that its bundle lacks. The public shop was not run again.
