# A deep oversell had no report at the timeout

- **Found by:** a model, in the [benchmark of the validation](../whole-run-validation.md#depth-30-on-a-machine-of-its-own), which has the command and the figures.
- **How it showed:** At depth 30 on 32 cores, `layered-unit/unguarded` was still `pending` 130 s after the traffic, in three runs of three on `67d68a61`. `16e159c7` reported it within 24 s. On a loaded machine, one run reported it after 351.5 s.
- **Cause:** The job was slow, and did not stall. The oracle spent two whole runs on each metric and a probe on each cache, so its runs grew with the depth, as each run does.
- **Fix:** [Fewer experiments](../deep-proof-speed.md). The oversell was then reported after 55 to 61 s.
- **Test:** `SequenceSearchTest` counts the runs for 30 metrics.
