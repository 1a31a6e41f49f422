# The identity of a cluster's history

## Problem

Under an orchestrator, controllers that have lost their disks come back empty and start a second history at once. The operator restores the backup afterwards, one node at a time.
Both histories had term 1, so the restored node kept the backup's prefix and appended the leader's suffix: see [the bug](bugs/restore-after-empty-start.md).
By then both histories hold acknowledged reports and decisions.

## Telling histories apart

| Option | Verdict |
|---|---|
| A random id in a file beside the log | A follower has entries before it has the file, and a backup can fall between the two |
| A Raft group id for each cluster | It must be agreed before the first election, and released logs all have one id |
| The time of birth in the high bits of every term | An empty node beside a backup would change the identity of a log that continues |
| The first term is the Unix time in milliseconds, and identifies the history | Chosen |

A restart of all voters already raised the term in that way. Doing it on an empty disk too makes log matching sound again, whatever else fails. Snapshots of format 5 keep the term of entry 0.
A recovering voter compares it with its peers' before its gate opens. It yields only to a leader or to a later log, so a log with a committed entry never yields to its own history.

## What becomes of the backup

| Option | Verdict |
|---|---|
| The node stays unready until all are stopped and restored | Loses what the new history has acknowledged |
| The backup goes to `raft.stale` | The operator's restore does nothing |
| The backup wins if the new history is blank | Under traffic it is blank for seconds |
| The node joins empty, and sends the backup's records to the leader | Chosen |

The merge adds decisions and the results of searches for refunds, then reports, then signatures with their queued candidates. The running history wins: an outcome that it has decided or undone, a finding that it has deleted and a variant that it has found again stay as they are.
A variant that it has not posted yet is not posted if the backup has.
So the second and third restore of one backup add nothing. The log waits in `raft.foreign`, which makes the merge resume after a crash, and the node is not ready and deletes no blob meanwhile.
A backup under other node ids takes the same path, because Ratis cannot rename voters.

## Limits

- Nodes and emitters are not merged, and counts only for registered emitters. The running ones register again, so windows no longer wait for an emitter that was silent in the backup.
- A branch that a restore of all controllers has abandoned has the same first term. It is set aside and not merged, because the restore may have been meant to undo it.
- Two histories that both began on a release up to `16e159c7` have term 1, and cannot be told apart.
- A merge holds the backup's state on the heap beside the running one.
