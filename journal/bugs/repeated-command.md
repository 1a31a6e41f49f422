# A repeated command, or an old page, replaced a later decision

- **Found:** by two model testers. One paused a follower while it held `decide acceptable`. The command went on to the leader and exited 0, `decide bug` followed, and the resumed follower then made the report `benign` again. The other decided one anomaly in two browsers.
- **Cause:** The command line and every node repeat a request that fails, and the leader could not tell a copy from a new command. `drain`, `undrain`, `promote`, `remove` and `retire` had the same fault. A copy of `retire` with an instance id also retired that instance's successor.
- **Options:**

  | Option | Verdict |
  |---|---|
  | A request id, as `delete` has | Stops a second copy, but not an old page or a first copy that arrives late. An evicted id applies again |
  | The expected previous decision | `bug`, `undecided` and the old `bug` again pass |
  | A deadline | Needs the client's clock |
  | A revision that the sender reads first | Chosen |
  | Answer 204 to a superseded command | It is linearizable, but an old page would then appear to have decided. It gets 409 |

- **Fix:** The state keeps the revision and the action of the last command on each of 10,000 targets, and one revision for all evicted ones. A command applies only if its target has not changed since its revision. The command line and the form send one.
  For other clients the node reads it when the request arrives. If that took over 0.5 s, or the node has just been paused, it uses the revision of the earliest possible arrival. A client that sends none is still unprotected against a proxy that holds its request.
- **Left alone:** `delete` has its request id. A second `retry` costs one replay. `sync` and `watch` carry the time or the id of their evidence.
- **Cost:** One more request for each command, and state format 5. Of two simultaneous, different commands on one target, one now gets 409. Until all voters are upgraded, commands apply as before.
- **Tests:** `DecisionRoutesTest.delayedCopyOfACommandDoesNotReplaceALaterDecision` and `outdatedPageDoesNotReplaceADecision`, the two `delayedCopy` tests of `MembershipTest`, `RevisionTableTest` and `PauseDetectorTest`.
