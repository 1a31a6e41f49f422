# On slow links, one collector's restart stops ingestion

- **Found by:** a model tester, in `16e159c7` (core-10 in [the list](../bug-status.md)).
- **How it showed:** Links between collectors carried 100 KB/s, a burst filled a third of that, and one collector restarted. Three minutes after the burst, almost nothing more was acknowledged, collectors were ejected in turn, and two later races had no finding. At 250 KB/s the cluster recovered after 90 s.
- **Cause, from reading:** A repair of `Replicator` puts up to 4 MiB in flight at any rate. `CopySender` sends each unconfirmed copy again after 0.7 to 10 s, although it still waits in the connection. Once the unconfirmed bytes exceed 10 s of the link, the duplicates alone fill it.
- **Fix:** none yet.
- **Case:** `open/history/restart-on-slow-links`.
