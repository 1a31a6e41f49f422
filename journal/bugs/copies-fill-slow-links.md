# On slow links, one collector's restart stops ingestion

- **Found by:** a model tester, in `16e159c7` (core-10 in [the list](../bug-status.md)).
- **How it showed:** Links between collectors carried 100 KB/s, a burst filled a third of that, and one collector restarted. Three minutes after the burst, almost nothing more was acknowledged, collectors were ejected in turn, and two later races had no finding. At 250 KB/s the cluster recovered after 90 s.
- **Cause:** A repair of `Replicator` puts up to 4 MiB in flight at any rate. `CopySender` sends each unconfirmed copy again after 0.7 to 10 s, although it still waits in the connection. Once the unconfirmed bytes exceed 10 s of the link, the duplicates alone fill it.
- **Fix:** A copy whose peer has echoed no later message is still queued. It is sent again only to a peer with a third of that round trip. The repair's bytes in flight start at 16 KiB, grow with each confirmation, and halve at each tick at which the round trip exceeds 0.5 s. They stay above what peers stored in the last 0.7 s, because saturated CPUs lengthen the round trip too.
- **Test:** `SecondCopyTest.repairAfterARestartLeavesRoomOnSlowLinks`.
- **Cost:** A repair takes about a second to reach its full rate, and yields to saturated threads too.
- **Case:** `finds/history/restart-on-slow-links`.
