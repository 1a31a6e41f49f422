# A loser's status that no recorded branch chose

- **Found by:** the list of known false reports (F2), as what [the branches](../contention-branches.md) had left.
- **How it showed:** A sale gave every buyer one reply and stored a numeric status, which `Math.min`, a script or a SQL `CASE` chose. It was an oversell. A request that stored the row count of its failed write was a lost write.
- **Cause:** Only a branch in application code, or another text from one line, counted as a reaction. A number could as well be a copy of the stock.
- **Options:** Taking every changed number for a status loses each sale that stores its remaining stock or a sequence number. Taking a number that a store returned for data keeps the status -1 beside a stock of -1.
- **Fix:** An experiment decides. If an actor stores or sends something else than alone, the harmful schedule runs again with three times the demand in stock. A status is then again as alone, and a copy or a sequence number is not.
  Without a negative quantity, a stored word that no store returned counts as a status. A dropped write is not proven if its request's own stored values changed at all. Counting its calls too was a wrong guess: a loser that is charged more and told of a discount is harmed.
- **Test:** `RefusalByBranchTest`: the three tests on a status without a branch and a stored row count.
- **Cost:** Two runs, only for an oversell with such an output. No recorded proof is lost. A double use whose loser stores a computed number, and a dropped write beside a sequence number, are anomalies.
- **Open:** The checker does not repeat the experiment, which can only withhold a proof. A double use is still reported if its loser's status is exactly what a store returned.
