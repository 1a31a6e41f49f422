# One invalid `include` file keeps any node from restarting

- **Found by:** a model tester, in `16e159c7` (operations-11 in [the list](../bug-status.md)).
- **How it showed:** One team's file got a typing error. The running nodes kept the previous configuration, but a node that crashed exited 2 at its next start.
- **Cause, from reading:** `ConfigurationSource` throws at a start, and the last valid configuration is not stored.
- **Fix:** A node keeps its last valid configuration in its data directory, and starts with that and the usual alert if the same main file is invalid.
- **Not chosen:** Skipping the invalid file, which would lift its suppressions and decisions.
- **Cost:** The copy holds the catalog's secrets, which no data directory had before, so it is encrypted with the peer token. A node with a new token or an empty data directory, such as a new worker's pod, still exits.
- **Tests:** `ConfigurationParserTest`, `finds/operator/restart-with-invalid-include`.
