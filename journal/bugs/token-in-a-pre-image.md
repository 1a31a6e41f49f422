# A blind write recorded an earlier request's token

- **Found by** the tester of the store and HTTP clients, a model, as a lead.
- **Shown by** `SET` on a key whose old value held a token under no name. The service never read that value, but the agent's probe did.
- **Cause.** Only the request that stored the token knew its name.
- **Fix.** The pre-image is left out if redaction leaves a random word in it that the command does not write again. Its hashes stay. A token in its place could differ from the same id in other events and change a verdict, while a missing pre-image is a state that replay already treats as unknown.
- **Cost.** An occurrence is `inconclusive` if its replay reads such a value and no request did.
- **Still open.** A UUID stays, because the pre-image of a lock's `DEL` is one.
- **Test.** `UnnamedTokenIT.overwrittenTokenIsInNoPreImage`.
