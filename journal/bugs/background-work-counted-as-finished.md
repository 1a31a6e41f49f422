# A task or call without an event counted as finished

- **Found by:** a model tester (core-3).
- **How it showed:** two requests responded and then charged in an executor's task. If the provider took 3 s, the double charge stayed `inconclusive`.
- **Cause:** a call is recorded when it ends, and a fork not at all. The collector took a trace for whole 250 ms after its last known event.
- **Fix:** if running calls or tasks that are certain to run outlive an entry's task, the agent records a marker, and another when the last of them ends.
  A candidate waits for the second up to the horizon, and otherwise has an omission. The markers are `VALUES` events without values, which older nodes accept, and candidates lack them.
- **Rejected:** listing the work in the seals, like an access in flight. A seal holds 4,096 of those and becomes a gap beyond that or at a shutdown, so a busy executor would have voided windows.
  A longer fixed wait would have delayed every report.
- **Tests:** `UnfinishedWorkTest` and `WaitingAssemblyTest`.
- **Cost:** two small events for each request that leaves such work behind. A task that an executor discards makes its candidate wait 60 s.
- **Still unknown:** a timer that has not fired, because most are timeouts that get cancelled, an element of an in-process queue from which no worker has taken one yet, and work in the entry's own task after its event.
- **Delayed tasks** (fixes-33): A sandbox runs a request's task that is delayed by up to 60 s. A later one is a job of its own, which no run includes, so a charge that two requests scheduled was `refuted`. Scheduling it is now a [side effect](work-outside-the-trace.md) (`OutsideWorkIT`).
