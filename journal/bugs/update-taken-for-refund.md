# A later update of a charge counts as its refund

- **Found by:** a model tester, in `16e159c7` (operations-1 in [the list](../bug-status.md)).
- **How it showed:** Two requests charged one invoice, and the service later set the stored charge's description by `POST /v1/charges/ID`. Nothing was refunded, and the finding was an unposted anomaly. A `POST` that is declared a `query` has the same effect (proofs-9).
- **Cause, from reading:** `OffsettingCalls` takes every route other than a `GET` that names only one effect's id for an offset, also one that follows every undisputed charge.
- **Fix:** A declared `query` offsets nothing (`WitnessLookupTest.declaredQueryOffsetsNothing`).
- **Still open:** An undeclared update. In the case, `POST /v1/charges/ID` follows one of two charges, exactly as a provider's cancellation at that path would, so only the body's meaning tells them apart.
  Whether the call names the stored id does not: a reconciler that refunds the later charge names the stored one too. Undisputed charges with the same later call would be evidence, and the case has none.
- **Case:** `open/operator/charge-then-description`, and `finds/proofs/status-query`, which passes.
