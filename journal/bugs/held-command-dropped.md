# A slow request that writes a random id has no finding

- **Found by:** a model tester, in `16e159c7` (core-8 in [the list](../bug-status.md)).
- **How it showed:** Two requests lost a deposit in a document with a UUID, and responded after 70 s. The key had no finding, and an idle emitter counted drops as "buffer full". With a response after 45 s, the race was reported.
- **Cause, from reading:** `HoldExtensions` drops the held command after 60 s without an outline, so the shard sees only the reads. `EventBuffer.dropHeldEvent` counts it as `BUFFER_FULL`.
- **Fix:** none yet.
- **Case:** `open/history/slow-request-with-random-id`.
