# Deciding a reaction from branches

**Problem.** A proof needs that no request reacts to the other. That was decided from code sites, and then guessed from stored texts and the digits in answers. Correct sales were reported if the loser's
result was a number, lay inside a document, or had the digits of a store's reply. Sandboxes already recorded the operands of comparisons, for thresholds.

| Option | Result |
|---|---|
| Any branch that no serial run takes is a reaction | Rejected by reading, since recorded trials had no branches to score it on. A retry takes such a branch. So does `if (left == 0)` after an oversell, whose serial runs only see 0 |
| Such a branch, and an answer, stored value or call that differs from the request's solo run | Chosen. A request that really wins twice does what it does alone |
| Such an answer withholds every proof | Wrong. A live run of set 4's 26 proven bugs lost `parkingexit`, a double charge whose loser then fails with status 500. An answer undoes no effect, so it now only means that its client is not told of success |
| Only the comparisons that were recorded | Not enough: `setIfAbsent(...) ? 1 : 2`, a null test and a caught duplicate key compare nothing. Sandboxes now record those too, each outcome once |
| Delete the rule on stored texts | Wrong guess. `Optional.orElse`, `defaultIfEmpty`, a script and a SQL `CASE` branch outside the application's classes, and an unrecorded branch is no evidence of none. It stays |
| Put the branches into the certificate | Not done. It changes the bundle's format for a clause that can only withhold a proof |

A branch does not separate a cache hit from a refusal: both skip work, and serial runs take both. There the values' origins decide. An id from a third party is data, and a request that passes on the earlier one's value has adopted it.

**Cost.** An oversell whose loser both takes a new branch and returns the negative stock is now an anomaly.

**Live check.** The 70 bugs of sets 2, 4 and 5 whose recorded trials have a proof ran once each. `parkingexit` and `chargebeforeflush` were anomalies under the wrong rule above, and are confirmed without it.
`snapshotundo` had its proof, but production's record did not witness it. The other 67 were confirmed. All of set 3 gave 16 reports, none false, and 5 correct flows with an anomaly, against 15 and 5 before.
