# A race between a send's callback and its request is `inconclusive`

- **Found by:** a model tester, in `16e159c7` (messaging-7 in [the list](../bug-status.md)).
- **How it showed:** A callback updated the same data as the rest of its request. The reason blamed a lock or a lagging replica. With an executor's task that waits for the send's future, the race is reported.
- **Cause, from reading:** `SandboxProducerAdvice` runs the callback inside `send`, on the caller's thread, so the two cannot interleave.
- **Fix:** none yet.
- **Case:** `open/messaging/send-callback`.
