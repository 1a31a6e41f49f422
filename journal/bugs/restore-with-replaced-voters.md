# A backup from before a controller's replacement does not start

- **Found by:** a model tester, in `16e159c7` (operations-5 in [the list](../bug-status.md)).
- **How it showed:** Two of three controllers were replaced, and all three were then restored from an earlier backup with the current list. None became ready, also after `nodes recover --accept-data-loss`, and `nodes remove` exited 3. After one replacement they waited too, until `recover`. Starting nodes under the removed ids should work, but no message suggests it.
- **Cause, from reading:** `RecoveryGate` and the election use the voters of the restored log. `Node.restoreVote` needs a leader, which one of three stored voters cannot elect.
- **Fix:** After `nodes recover --accept-data-loss`, a controller treats its log as [another history](../cluster-history.md) and merges it, if all listed controllers wait and at most half of the stored voters run (`RestoreTest`).
- **Without that command:** The same state arises if two controllers are only down, and the list already names their successors. But those would be empty. A controller that holds a log of which it is no voter has been restored, since a removed voter's log still names it.
  So the controllers stop waiting if exactly the listed ones run, all wait with the same last entry, and one of them is no voter of that log. Each acts 8 s after it has seen this, because the first merge would hide the state from the others.
- **What remains:** Controllers that are restored from different copies still need `nodes recover`.
- **Case:** `finds/operator/restore-after-replacement`, `finds/operator/restore-after-one-replacement`.
