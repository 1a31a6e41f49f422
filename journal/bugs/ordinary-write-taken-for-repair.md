# An ordinary later write was taken for a repair

- **Found by:** a model tester, on `5dac5b68` (repairs-2 to -6). [The search for later repairs](../later-repairs.md) introduced them.
- **How it showed:** Oversells, a lost debit and a lost cart item were anomalies instead of reports.
- **Tests:** `PossibleRepairTest`, and `RepairingWritesTest.truncatedSearchNamesTheNumberOfWritesAsItsReason`. Each failed before its fix.

| Id | Cause | Fix |
|---|---|---|
| repairs-4 | Any `GET` to a host that the race called was a source, so a deposit that asked an identity provider was a recomputation | The race must have sent that host a modifying request |
| repairs-5 | Any read-only request that wrote the key was a refill, even one that created an empty cart | The refill must read data that the race wrote |
| repairs-3, -2 | An atomic write without returned values could add any amount | `NumberChanges` compares the amounts in the text of a SQL `UPDATE`, or of a script whose only write is `DECR` |
| repairs-6 | A search that stopped at its page limit was described as an expired log | The reason names both causes |

## Cost

A SQL compensation must now reverse one request's amount exactly, as a Redis one must. One statement that takes back two orders at once is no longer recognized.

## What remains

An unknown does not confirm, so these still leave an anomaly:

- A restock of another row by exactly the race's amount, if it selects the row by another column.
- An `UPDATE` that also sets a column which the race did not change to a number or an expression.
- A script that is sent by its digest, or that has other writes than `DECR`.
- A key with over 31 later writes by one possible repairer.
