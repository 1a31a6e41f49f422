# A statement's model lacked some of its reads

- **Found by:** a model tester, on `a593721b` (maintenance-2).
- **How it showed:** `UPDATE accounts a SET balance = old.balance + ? FROM accounts old ...` made a report `fixed`, and its lost updates were `refuted`. So did a subquery beside `AND balance >= ?`.
- **Cause:** The parser added only the subqueries of `SET`, so the joined table did not read `balance`. And any filter on an assigned column was taken to stop the second write.
- **Fix:** An assigned expression, `USING` and a table function add their columns to the tables that they name. For the clauses that the parser does not visit, it counts: a template with more `SELECT` keywords than visited queries is unparsed. A filter stops the second write only if that changed no row, and the first write's known value fails the filter or it recomputes a column that the filter tests for equality.
- **Tests:** `SqlClassifierTest`, `SqlStoreIT`, and the cases `self-join-increment` and `subquery-with-overdraft-check`.
- **Cost:** A subquery in `RETURNING`, in a write's `ORDER BY` or in a `VALUES` table makes its statement unwatched, and counted as such. A correct relative update with an inequality is `inconclusive` if it also has a subquery on the changed column.
- **Remains:** An unqualified column of an outer query counts only for the subquery's own tables.
