# A rerun took a wrong fix's cache miss for a lazy load

- **Found:** by a model tester of [the faster replay of lazy loads](lazy-load-restarts-every-run.md), before its release. A fix that locks a cached account, or that reads a flag on a miss and uses its default, was `fixed`. Production lost a debit on each new account.
- **Cause:** The fix's read happened only in the first run, so it counted as a part of the process's start. The search then ran on a warm process that had cached the entity, and no schedule took the miss.
- **Options:** Learning no load in a rerun would also slow down every rerun that reproduces, which had timed out before.
- **Fix:** A load may still help a rerun to reproduce. If the rerun finds no harm, it is repeated on fresh processes with each load as a step.
- **The first fix was not enough.** Both flows were still `fixed`. The fresh search ended `inconclusive` and asked for a recorded read, and the replay after that lookup began on a process that had cached the entity, so it saw no load at all. A rerun now always starts on fresh processes.
- **Test:** `RerunIT` with `cached-lock`, `LazyLoadsTest`, and the cases `finds/slices/lazy-lock` and `finds/slices/cold-lock`.
- **Cost:** Clearing a correct fix of such a service restarts its processes for every run, as on `16e159c7`, after the warm search. The reruns of these two flows took 33 s, and 212 s in three replays.
