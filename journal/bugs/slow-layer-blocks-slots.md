# One slow layer download stops a worker's replays

- **Found by:** a model tester, in `16e159c7` (operations-6 in [the list](../bug-status.md)).
- **How it showed:** One download got 20 KiB/s. That service's jobs took both slots of the only worker, and an oversell in a service without an image was still `pending` after 320 s. The only alert advised more workers, and the worker logged nothing.
- **Cause, from reading:** `Sandbox` pulls inside the slot before the job's timeout starts. `ImageCache` waits for the prefetcher's lock without a timeout, and a pull has no deadline or minimum rate.
- **Fix:** A pull runs on its own thread. On a worker, callers wait until it is 60 s old and then fail at once, so their jobs return to the queue while it goes on. An eviction waits at most 10 s for running pulls, since it delays new ones.
- **Not chosen:** A minimum rate, which would never let a slow link finish. So the slow service's own races still wait.
- **Cost:** A job whose image takes over 60 s is leased again, after its lease has expired.
- **Tests:** `RegistryRepositoryTest.slowPullOutlastsItsCaller`, `finds/operator/slow-layer`.
