# A fix behind a random rollout was `fixed`

- **Found by:** a model tester, on `a593721b` (maintenance-6).
- **How it showed:** 90% of requests took an atomic path. The report was `fixed` until production's next loss.
- **Cause:** A rerun derives one value for each random number that the recording lacks.
- **Fix:** Each request runs alone with the smallest and the largest result of each caller's first draw. If the paths differ, the search is repeated with the four combinations, since two paths may each be safe with itself.
- **Options:** Further seeds would miss a rollout to 99.9%. Forcing every draw would keep a loop that rejects a value from ending.
- **Tests:** `IncompleteFixIT`, and the case `random-rollout`.
- **Cost:** Four runs in each rerun that finds no harm, and four searches if a random number selects a path, even for a log line.
- **Remains:** A path that only a middle value, a hash of the request or a library's own generator selects.
