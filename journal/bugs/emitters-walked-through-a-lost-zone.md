# Emitters tried every collector of a lost zone in turn

- **Found:** in [a run with 42 collectors](../peak.md#the-real-number-of-nodes-with-one-live-cell). A zone with 14 of them and no emitter was cut off for 90 s, and no window was complete in that time. The slowest batch was acknowledged after 59 s.
- **Cause:** After one random choice, an emitter went through its list in order, with 2 or 4 s for each address. The list was in the order of the hosts' names, so a zone was one block of 14, which takes about 50 s.
  A third of the 840 emitters that had to move entered that block, and one late emitter makes a window incomplete. The collector after the block got 139 connections, and others about 90. Earlier tests had at most four collectors in a zone.
- **Options:**

  | Option | Result |
  |---|---|
  | A random order | Not enough. Four dead addresses in a row take 12 s, and 1% of 840 emitters would draw them |
  | Several connections at once | Not built. It multiplies the TLS handshakes on the survivors, at the worst moment |
  | Collectors announce their peers with the zones alternating | Chosen. One zone's loss costs at most one further timeout, also behind a proxy that accepts every connection |
  | 0.5 s for the TCP connection | Chosen too, for an emitter that starts during the outage and has no announcement, and for undeclared zones. It doubles after each whole round, so a distant collector is still reached |

- **Fix:** `FailoverOrder`, `CollectorRotation`, and the timeout in `Transport.openConnection`. The announced order now precedes the configured one. An agent of `16e159c7` gains only if its configuration does not list all collectors.
- **Tests:** `ZoneTest.emittersLeaveALargeZoneBeforeTheirBatchesAreLate`, which fails with the collectors in the order of their ids, `CollectorRotationTest` and `SocketTransportTest`.
- **Cost:** One lost SYN now moves an emitter to another collector.
