# A report became `fixed` while its canary ran

- **Found:** by the model tester of upgrades, in four forms: the canary was a stubbed callee, its proof was not the shown one, a rerun had found it, or it restarted.
- **Cause:** [Pins](../pinned-builds.md) were a property of the last run. Each run replaced them, and only the services that the proof had started could have one.
- **Fix:** Pins belong to the report, and every proof adds to them, for every service of its requests. A new pin discards a queued or running rerun. An ended pin is kept, and its return causes a rerun.
  The controller notes the live pins when it queues a rerun, so a worker of an earlier release, which ignores them, causes no loop. A pin that the bundle lacks replaces the bundle's build of that service.
  A rerun that is harmless on the pins is repeated with each further pin of a service, and with the current builds. `replay` gives a stubbed callee its recorded build wherever it gives the others theirs.
- **Remains:** A report is `fixed` while its canary has no instance, and is posted again when that returns. A report of an earlier release has no pin until its race recurs. A bundle has only the tag of a stubbed callee, so `replay --recorded` is `inconclusive` once that has moved.
- **Cost:** A report keeps up to 256 live and 32 ended pins.
- **Tests:** `RerunBuildsTest`, `BuildChoiceTest`.
