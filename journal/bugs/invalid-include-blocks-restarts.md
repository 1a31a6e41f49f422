# One invalid `include` file keeps any node from restarting

- **Found by:** a model tester, in `16e159c7` (operations-11 in [the list](../bug-status.md)).
- **How it showed:** One team's file got a typing error. The running nodes kept the previous configuration, but a node that crashed exited 2 at its next start.
- **Cause, from reading:** `ConfigurationSource` throws at a start, and the last valid configuration is not stored.
- **Fix:** none yet.
- **Case:** `open/operator/restart-with-invalid-include`.
