# Accepted races have the runs of bugs

**Problem.** Raceproof reports some races that their owner accepts: a soft budget, a quota that refuses with a plain 403, an approximate sum, and a `business` key whose last write rightly wins (F7 and F9 in [the list](bug-status.md)).
Each earlier attempt added a rule for one design: see [approximate numbers](approximate-numbers.md). That entry argued that no further rule can exist, but nothing showed it.

**The pairs.** `AcceptedRaceTest` has four pairs of flows, each written twice with its own names. They are model-labelled, and run on the oracle's model store.

| Accepted race | Bug | What both do |
|---|---|---|
| A budget that overlapping bids may overspend | A wallet that goes negative | Check, then decrement |
| A quota that misses a search | A stock that misses a sale | Read, check, store one less |
| A sum of bytes for a chart | A balance that loses a deposit | Read, store the sum |
| The last served creative, declared `business` | The current revision of a contract | Increment a counter, store a value from its result |

The test writes down every run that the oracle asks for, with all experiments: each step's actor, code site, command and result, each response, and each final state.
It numbers the words and sites in the order of their first use. The two transcripts of each pair are then equal, and the bug is proven.

**Consequence.** A proof reads only those runs, so it holds for both flows or for neither.

| Option | Result |
|---|---|
| Report neither | Loses the textbook lost update and oversell, which must be reported with nothing declared. It exists as `reporting: declared` |
| Judge by names, such as `quota` | A rule about one application's vocabulary. A `budget` can be hard and a `stock` approximate |
| Report both, and let the owner decide once | Chosen. `raceproof decide ID acceptable` covers each later occurrence |

So no rule is added. The test fails if one makes the verdict depend on a name.

**The saturating counter is no such pair.** The list had it (F8) as a false oversell: a guarded write, an ignored row count and a constant answer. Its bug, a debit that ignores its row count, has no proof either.
Such a counter ends as in a serial order, and with an ample start value it loses nothing. Both are anomalies: see [its entry](bugs/saturating-counter.md).
