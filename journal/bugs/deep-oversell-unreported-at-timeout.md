# A deep oversell has no report at the timeout (open)

- **Found by:** a model, in the [benchmark of the validation](../whole-run-validation.md#depth-30-on-a-machine-of-its-own), which has the command and the figures.
- **How it showed:** At depth 30 on 32 cores, `layered-unit/unguarded` was still `pending` 130 s after the traffic, in three runs of three on `67d68a61`. `16e159c7` reported it within 24 s in its two timed runs. It was not vetoed: each run logged one passed validation of its key.
- **Cause:** Not established. The validation alone took 70 to 87 s, and the search before it now runs the whole path, so the job may only be slow. The runs did not keep the time at which the validation ended, so a stall between it and the report is not excluded.
- **A longer run:** With `--timeout 420`, on a machine with a load average near 90, both bugs were reported, the slower one after 351.5 s, and no correct flow was. So the report is late and not lost, in that one run.
- **Next step:** Run the command with `--timeout 400 --keep-data` on an idle machine, and compare the time of the `validation of` line in the worker's log with the report's `confirmed_at`.
- **Fix and test:** None.
