# A statement's model lacked some of its reads

- **Found by:** a model tester, on `a593721b` (maintenance-2).
- **How it showed:** `UPDATE accounts a SET balance = old.balance + ? FROM accounts old ...` made a report `fixed`, and its lost updates were `refuted`. So did a subquery beside `AND balance >= ?`.
- **Cause:** The parser added only the subqueries of `SET`, so the joined table did not read `balance`. And any filter on an assigned column was taken to stop the second write.
- **Fix:** An assigned expression, `USING` and a table function add their columns to the tables that they name. For the clauses that the parser does not visit, it adds the remaining queries of the syntax tree (see below). A filter stops the second write only if that changed no row, and the first write's known value fails the filter or it recomputes a column that the filter tests for equality.
- **Tests:** `SqlClassifierTest`, `SqlStoreIT`, and the cases `self-join-increment` and `subquery-with-overdraft-check`.
- **Cost:** A correct relative update with an inequality is `inconclusive` if it also has a subquery on the changed column.
- **Remains:** An unqualified column of an outer query counts only for the subquery's own tables.

## Regression: a subquery in RETURNING hid the write

A model tester found it on `5dac5b68` (repairs-1). The first fix made a template unparsed if it had more `SELECT` keywords than visited queries. An oversell by `UPDATE ... RETURNING id, (SELECT ...)` then had no finding, and `LIMIT`, `OFFSET`, `DISTINCT ON` and `substring(... FROM ...)` had the same effect. The parser now walks JSqlParser's syntax tree and adds each query that the model lacks as a subquery, so the statement keeps both its write and its reads. `SqlClassifierTest.subqueryInAnyClauseIsModeledWithItsStatement` failed in all 8 cases before. It replaces the test that expected `UNPARSED`.
