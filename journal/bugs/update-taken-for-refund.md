# A later update of a charge counts as its refund

- **Found by:** a model tester, in `16e159c7` (operations-1 in [the list](../bug-status.md)).
- **How it showed:** Two requests charged one invoice, and the service later set the stored charge's description by `POST /v1/charges/ID`. Nothing was refunded, and the finding was an unposted anomaly. A `POST` that is declared a `query` has the same effect (proofs-9).
- **Cause, from reading:** `OffsettingCalls` takes every route other than a `GET` that names only one effect's id for an offset, also one that follows every undisputed charge.
- **Fix:** none yet.
- **Case:** `open/operator/charge-then-description`, `open/proofs/status-query`.
