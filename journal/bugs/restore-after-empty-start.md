# A backup that was restored into a new cluster made its controller diverge

- **Found:** by a model tester. All controllers lost their disks and started empty, and one was then restarted on its backup. It became ready without an alert, and reports and decisions depended on the leader. With a snapshot in the backup, the cluster lost its API or all three backups went to `raft.stale`.
  The same tester could not restore a backup under the node ids of the Helm chart.
- **Cause:** Every new cluster began in term 1, so Raft's log matching took the backup's entries for the leader's. A log under other ids was refused.
- **Fix:** [A history has an identity](../cluster-history.md), and a log of another history or other voters is merged.
- **Found while fixing:** A joining node whose term exceeds the leader's can leave a group of one without a leader for good. Ratis ignores that term until the joint configuration needs the node's vote, which it refuses while it knows no group. A joining node's term is no longer raised at its start.
- **Tests:** `RestoreTest`, the `renamed` cases of `ReleasedDataTest`, and `SingleVoterCheckTest.backupOfTheOnlyVoterDoesNotLeadBesideTheGrownGroup` for the joining node.
