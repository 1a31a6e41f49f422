# Deep replays ran twice, and bugs waited behind them

- **Found by:** a model, in the timeline of a run on 86 machines (T1, T5).
- **How it showed:** saturated workers ran deep jobs twice, and the harmful occurrences of two bugs were never leased.
- **Cause:** a job counted as a straggler after 8 s, or twice the median proof, which hot rows set. A slot that the backlog had to leave free counted as idle. Nothing ended the losing replay.
  A near miss also blocked its sites for its whole search of all services.
- **Fix:** the delay grows with the job's processes, the first verdict preempts the other replay, and a wide search frees its slot and its sites. See [the backlog's entry](../harmless-backlog.md#what-a-run-on-86-machines-added).
- **Tests:** `JobOrderTest`, `ReplaySchedulingTest` and `SlotPoolTest`.
- **Cost:** a deep job on a starved worker gets its backup after up to 150 s. A race that only a wide search reproduces waits up to 60 s longer on a busy worker.
- **Still open:** once over half of a worker's slots run wide searches, each further one holds a slot.
