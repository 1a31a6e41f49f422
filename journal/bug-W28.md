# Counts step back at a leader change

- **Found:** by the fault test, whose rules then allowed it.
- **Cause:** The leader shows the counts in its memory, and replicates them every 5 s.
- **State:** Open. Waiting for the collectors' next statuses misses the counts of one that failed with the leader. Replicating before each answer would make
  every status request, which all roles send, a write of all emitters' progress. Neither was built.
- **Test:** `MembershipTest.ledgerDoesNotDropAtALeaderChange`, expected to fail.
