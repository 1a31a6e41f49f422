# Consumer groups that differ only in a number are one group in a replay

- **Found by:** a model tester, in `16e159c7` (messaging-5 in [the list](../bug-status.md)).
- **How it showed:** A lost update between the groups `ledger-1` and `ledger-2`, and a double charge by a generated group for each instance, were `inconclusive`. The reason blamed a lock or a lagging replica. With groups that are named by words, both are reports.
- **Cause, from reading:** `ConsumerState` keeps only the pattern of the group's id, and `KafkaStore` lets one consumer of that group own the partition.
- **Fix:** none yet.
- **Case:** `open/messaging/numbered-groups`, `open/messaging/instance-groups`.
