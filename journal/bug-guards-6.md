# Races with an API key in a query, or with long traces, were undecided

- **Found by:** the guards' tester, a model.
- **How it showed:** One finding said that the recording had no reply to a call, and another that a run did not end within 2000 steps.
- **Cause:** The recording has the key's token and the sandbox sends the key. The step limit counted recorded operations.
- **Fix:** `SecretArguments` exempts a redacted argument that is constant in the recording, unless the sandbox's value is recorded data. The step limit grows with the actors' recorded events.
- **Cost:** None.
- **Test:** `StubRepliesTest`, `SchedulerTest`; the cases `redacted-argument` and `step-limit`.
