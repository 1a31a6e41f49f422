# An idempotency key that differed between instances was `fixed`

- **Found by:** a model tester, on `a593721b` (maintenance-4).
- **How it showed:** A key with a number from a counter in memory, or with the port, made a report `fixed`. Production then charged 139 orders twice, and that race was `refuted`.
- **Cause:** Fresh processes count alike, and the second instance varied only the settings that appear in store commands. A refutation did not compare the sandbox's keys with the recorded ones.
- **Fix:** Keys that differed in production must differ in some run, or the race is `inconclusive`. A rerun also varies the settings that appear in a key. And it restarts the second instance, sends it a request with other ids, and checks that the key stays the same.
- **Digests** (C7): If a new key has a word with digits that no recorded key has, the settings that are single words are varied by bisection. One that changes a key and not the path is taken to differ between instances.
- **Options:** Leaving that request in the process before the whole search does not work: the run that a proof shows starts fresh processes, where the harm is gone again.
- **Tests:** `PathCoverageTest`, `IncompleteFixIT`, and the cases `key-with-local-sequence` and `key-with-port`.
- **Cost:** One more start and three runs, for a fix with a shared idempotency key on a service with several instances. A key with a digest costs at least one more, and one that hashes a shared setting with an unrecognized name is `inconclusive`.
