# Three ordinary lost debits were only anomalies

- **Found by:** A model tester of the store connectors (stores-7 to -9). Production lost a debit in each round, and each control was reported.

| Code | Cause | Fix | Test |
|---|---|---|---|
| `SET quantity = ?, version = version + 1` | `LostWrites` looked for an overwrite of the victim's last access only, which was the increment | Any column of that statement counts | `LostDebitTest` |
| A read and a write by a unique `code` | The row's key had a placeholder for the unread `id`, so it belonged to no entity of the request | For a lost write, so does a row that a query finds by a column that holds a word of the request | `LostDebitTest` |
| A read by `findOneAndUpdate` with `$setOnInsert` | The agent recorded a write and the replay a read, so the witness never agreed | The agent records a read if the statement matched and changes no existing document | `MongoClassifierTest` |

- **Rejected:** Widening `belongsToEntity` for all its 14 callers, several of which clear races. Only the lost write's proof asks the new question.
- **Cost:** The 800 recorded flows of the corpus keep their judgments. The third fix needs an upgraded agent.

## What remains

None of these had a small sound fix.

- **An ignored guard (stores-10).** The state equals that of a serial order that refuses one buyer. A repeated request whose guarded update is rightly ignored leaves the same evidence, so dropping that condition risks false reports.
- **A check in a filter (stores-11).** `SELECT 1 ... WHERE quantity >= ?` shows only a bound of the stock, so the seed lacks the value at which one request is refused.
- **A check and a write by different columns (stores-12).** No statement shows that `code = ?` and `id = ?` select one row, and merging them would be a guess.
