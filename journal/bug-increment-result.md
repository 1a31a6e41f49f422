# Code that decides on an increment's result gets no finding

- **Found by** the verdicts' tester, a model.
- **Shown by** six flows such as `left = DECRBY wallet amount; if (left < 50) { charge; INCRBY wallet 500 }`. Two purchases charge the card twice, and there is no finding.
- **Cause.** Two places take increments for commutative: `Participant.hasCheck` in pruning, and `Commutativity.commuteOn` before a replay.
- **Failed attempt.** Counting an increment at another site as a check in pruning alone gave all six a candidate, and all six were `refuted`: "The accesses commute". That is worse than no finding.
- **Still open.** With both changed, one run confirmed five flows and left one `inconclusive`. That also replays every correct decrement with a compensation, and the check for false reports is unfinished.
- **Test.** `CheckedIncrementTest.incrementIsACheckForALaterOneAtAnotherSite`, which is expected to fail.
