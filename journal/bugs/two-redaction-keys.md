# Tokens of two redaction keys were compared

- **Found by:** a model tester, on `a593721b` (maintenance-3).
- **How it showed:** During a rotation of `redaction.key`, a double click with one address reached two instances. It was reported and posted as a lost update of two addresses. Real races on an address's key had no finding.
- **Cause:** No event named its key, so one value was two.
- **Fix:** An entry's hints end with a 32-bit id of the key. A candidate with two ids is `incomplete`. The id also travels with the collectors' samples of store usage, and two ids among running emitters raise an alert. Races on a tokenized key cannot be paired at all, so the alert is all that they get.
- **Options:** A field of `Origin` needs a new batch format and a new codec between collectors. Bits of the emitter id would make ids collide. An id on every process would make all races between two users' processes on one machine `incomplete`, since each home directory has its own key, so a process names its key only once it has created a token.
- **Tests:** `CandidateAssemblyTest`, `StoreIdentityTrackerTest`, `UnnamedTokenIT`, and the cases `double-click-in-key-rotation` and `redaction-key-rotation`.
- **Cost:** 12 bytes for each entry before compression. A mixed race is `incomplete` even if its own requests hold no token. A collector of `16e159c7` misreads the new hints, so nodes are upgraded before agents, as before.
- **Remains:** A command that a replay borrows from a third trace has no entry, and so no id. Readers' examples and refunds are not checked either.
