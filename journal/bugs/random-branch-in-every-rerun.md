# A harmless rerun searched four more times for a random number that it never drew

- **Found by:** a model, looking for the reason why `SqlFixRerunIT` took 1,206 s.
- **How it showed:** The rerun of one correct SQL fix took 130 s of its timeout of 240 s, with 433 runs and 12 process starts. It made the same search six times: once as such, once across a clock boundary, and four times for [random numbers](random-rollout.md).
- **Cause:** An agent sends its comparisons with its next event. A branch after a request's last event, here the null test of a `try` with resources, therefore counts for the next run, if that has the same trace.
  The second actor's run with the smallest random number followed a run of the first actor, and lacked that branch. Its run with the largest had it. In 80 further runs of that actor, the path did not change.
- **Fix:** If the two paths differ, the first run is repeated, so that both follow a run of the same actor.
- **Options:** Sending the comparisons when a task ends removes the shift itself. It also changes what threshold searches and probes see, so it needs a run of the whole corpus, and was not tried.
- **Test:** `SqlFixRerunIT.clearsCorrectFixes` allows two searches for each bundle, where the log above has six. `IncompleteFixIT` still rejects the rollouts. `SqlFixRerunIT` is now four jobs, with the same builds and expectations.
- **Result:** On four cores of a busy machine, two at a time, the jobs took 175, 176, 212 and 266 s, each with its own recording.
- **Cost:** One more run for each actor whose paths differ.
- **Remains:** The search across a clock boundary is repeated whenever the fix reads a column that the recording lacks, since the probe's path is then unknown. About 40% of each search is real time, in which a paused lock holder lets the store's lock timeouts pass.
