# Occurrence counts

## Problem

A collector held each class's count until its next offer, for up to 30 s. A rebuilt shard counted nothing from before the former owner's watermark, so that it would count nothing twice.
A killed collector therefore lost its unsent counts. An independent check saw the four races before a kill go missing.

## Options

| Option | Result |
|---|---|
| Announce to the peers through which time the counts were sent | Not built. A kill between the request and the announcement counts twice or not at all |
| Copy unsent counts to a peer | Not built. It needs the witnesses too, and misses what the shard has not published |
| Send counts in cuts, and commit each partition's cut through Raft | Not built. It would also survive the leader's loss, but needs a state format, and counts for signatures that the leader has not stored yet |
| **A maximum for each signature, partition and 8 s of event time** | Chosen. Each owner counts all that it sees, and the leader adds the increase of the maximum |

A maximum is idempotent, so resends need no ids, and any number of moves is right. The key has no class, because a rebuilt shard has learned other value ranges and may choose another.
The leader keeps the maxima in memory: 40 intervals, and at most 262,144 entries. For an interval from before its term, or in which a collector of an earlier release sent a count, it uses the earlier rule.

## Results

`LateAndReplayedConflictTest` kills a collector during 60 to 100 races and requires the exact count.

The same test with a power loss of all collectors counted 84 of 80, and is now expected to fail, with 85. The surplus was in second signatures of four races, a read against a write.
The likely cause is that the first collector to return pairs its own log alone, where one of the writes is missing. The races' own signatures were counted once.

A collector that fails together with the leader still loses its unsent counts.
