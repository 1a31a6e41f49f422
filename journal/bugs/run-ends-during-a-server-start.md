# A run ended while a private server started

- **Found by:** a model, first as [an unanswered probe](unanswered-probe.md), and then in one run of `FleetVerifyIT`, whose correct fix "did not answer in the sandbox" (check-15).
- **How it was shown:** A patched host dumped its threads whenever a run ended without a response. In 2 of 7 replays of the probe's bundle a run did. In one dump a thread was still starting a Redis server for the service's connection, and in the other it had just begun to relay that connection. Both commands reached their gates afterwards.
- **Cause:** A store that the recording lacks gets its server at the first connection, in the middle of a step. The host polls for that server every 2 or 10 ms. Between the server's readiness and the next poll, every thread waits, which is quiescence.
  The activation of an idle server has the same fault, because the scan in progress omits its process. The fleet's failure is inferred to be the same: its fixes can add a lock in Redis, and its run's directory is lost.
- **Fix:** `ServerStarts` counts starts and activations. A step waits for those in progress, and repeats a detection during which one began.
- **Options:** A wait in real time for any missing response accepted a wrong fix with a real timer. Waiting for every request of an agent to the host could hang, since a database's preparation may wait for a gated transaction.
- **Wrong guess:** That the service's own first connection waits on a timer. A test with 30 new Redis servers also passed without the fix, since 2 ms is rarely enough for a scan.
- **Test:** `LocalTestbedIT.stepOutlastsTheStartOfAPrivateServer` starts six PostgreSQL servers. It failed in 4 of 4 runs without the fix, and in none of 5 with it. No test covers the activation.
- **Cost:** Two uncontended locks for each detection.
