# Tokens of two redaction keys were compared

- **Found by:** a model tester, on `a593721b` (maintenance-3).
- **How it showed:** During a rotation of `redaction.key`, a double click with one address reached two instances. It was reported and posted as a lost update of two addresses. Real races on an address's key had no finding.
- **Cause:** No event named its key, so one value was two.
- **Fix:** An entry's hints end with a 32-bit id of the key. A candidate with two ids is `incomplete`. The id also travels with the collectors' samples of store usage, and two ids among running emitters raise an alert. Races on a tokenized key cannot be paired at all, so the alert is all that they get.
- **Options:** A field of `Origin` needs a new batch format and a new codec between collectors. Bits of the emitter id would make ids collide. An id on every process would make all races between two users' processes on one machine `incomplete`, since each home directory has its own key, so a process names its key only once it has created a token.
- **Tests:** `CandidateAssemblyTest`, `StoreIdentityTrackerTest`, `UnnamedTokenIT`, and the cases `double-click-in-key-rotation` and `redaction-key-rotation`.
- **Cost:** 12 bytes for each entry before compression. A collector of `16e159c7` misreads the new hints, so nodes are upgraded before agents, as before.
- **Remains:** A command that a replay borrows from a third trace has no entry, and so no id. Readers' examples and refunds are not checked either.

## Regression: races without a token were incomplete

A model tester found it on `5dac5b68` (repairs-7). The record of a created token was per process. Once two instances with default keys had each redacted one address, every race between them was `incomplete`. Each entry's redactor now has a child tokenizer with its own record, which a cached cookie token also sets, so only an entry with a token names its key. An entry with unfinished forked tasks still uses the process's record, because those may create a token after its event is sent. `RedactorTest.onlyEntriesWithATokenNameTheKey` failed before. The cost is one small object for each entry. A first token is still missed if the entry's own thread creates it after the entry's event, or a forked task does and ends during the drain that sends that event.
