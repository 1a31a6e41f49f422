# A JSON null counted as an idempotency key

- **Found by:** a model tester, on `73bf7f3c` (frameworks-4).
- **How it showed:** With `idempotency_key: field:reference`, a double charge was `refuted` when Jackson sent `"reference": null` for an unset field.
- **Cause:** `IdempotencyKeys` ignored only empty texts, and a document gives a null as the text `null`. All such calls had one key.
- **Fix:** A null field is absent, and a blank value is no key. The string `"null"` still is one. The oracle, the checker and the stubs share this code.
- **Tests:** `IdempotencyKeysTest`, and the case `null-key`, which is now reported.
