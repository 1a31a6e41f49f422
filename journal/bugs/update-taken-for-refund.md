# A later update of a charge counts as its refund

- **Found by:** a model tester, in `16e159c7` (operations-1 in [the list](../bug-status.md)).
- **How it showed:** Two requests charged one invoice, and the service later set the stored charge's description by `POST /v1/charges/ID`. Nothing was refunded, and the finding was an unposted anomaly. A `POST` that is declared a `query` has the same effect (proofs-9).
- **Cause, from reading:** `OffsettingCalls` takes every route other than a `GET` that names only one effect's id for an offset, also one that follows every undisputed charge.
- **Fix:** A declared `query` offsets nothing (`WitnessLookupTest.declaredQueryOffsetsNothing`).
- **An undeclared update:** `POST /v1/charges/ID` follows one of two charges, exactly as a provider's cancellation at that path would. Whether the call names the stored id does not tell them apart, and the case has no undisputed charges to compare with.
  The provider's reply does: it shows the resource again. A call to the effect's own address that sends only text, and whose reply repeats every field of the effect's reply and adds only that text, offsets nothing (`WitnessLookupTest.updateOffsetsNothingIfItsReplyShowsTheChargeAsBefore`).
- **Cost:** Accepting text in any field caused a [false report](cancellation-taken-for-note.md), so only fields that are named as notes count.
- **What remains:** An update with a number or a flag, or a reply with a new timestamp, still counts as a possible offset unless it is declared a `query`.
- **Case:** `finds/operator/charge-then-description` and `finds/proofs/status-query`.
