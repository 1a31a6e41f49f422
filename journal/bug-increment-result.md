# Code that decides on an increment's result got no finding

- **Found by** the verdicts' tester, a model.
- **Shown by** six flows such as `left = DECRBY wallet amount; if (left < 50) { charge; INCRBY wallet 500 }`. Two purchases charge the card twice, and there is no finding.
- **Cause.** Two places take increments for commutative: `Participant.hasCheck` in pruning, and `Commutativity.commuteOn` before a replay.
- **Failed attempt.** Counting an increment at another site as a check in pruning alone gave all six a candidate, and all six were `refuted`: "The accesses commute". That is worse than no finding.
- **Fix.** In both, an increment is the check of a later increment of the same number at another site. Increments at one site are taken for a loop.
- **Cost.** Every correct decrement with a compensation, and every gauge that a request raises and lowers, is now replayed.
- **Test.** `CheckedIncrementTest.incrementIsACheckForAnotherSiteOnItsField`. One run of the six flows confirmed five and left one `inconclusive`.
