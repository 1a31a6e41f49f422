# Two MERGE statements that insert the same row get no finding

- **Found by** the connectors' tester, a model.
- **Shown by** two PostgreSQL transactions that each merge on a column without a unique index. Both insert, in 4 to 6 of 6 rounds.
- **Cause.** `MergeRewriter` gives the statement the model of `INSERT ... ON CONFLICT`, which is atomic. A MERGE's match is a plain read.
- **Still open.** No fix was attempted. The model needs a read before the write unless production's constraints make the matched columns unique.
- **Test.** The group `open/merge-duplicate`.
