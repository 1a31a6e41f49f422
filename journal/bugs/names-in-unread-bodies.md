# A body that was dropped or cut off released its request's secrets

- **Found by** the tester of the store and HTTP clients, a model (clients-3 and clients-5, cases `dropped-body`, `unsent-body` and `truncated-document`).
- **Shown by** tokens and passwords in Redis commands, when the body that names them was past the memory budget, over 1 MiB, or aborted by its client. A CSV file in a JSON string leaked its own `password` column once the cut fell inside that string.
- **Cause.** The end of a request released its events whatever redaction had read: not finding a name counted as there being none. An open string was treated as plain text.
- **Fix.** An entry remembers its `UnreadContent`, and the emitter sends only the outline of an event that may hold a secret of it. [The design](../unread-content.md) has the rules.
  An oversized message, a value that does not decompress and too many long secrets count too. An open JSON string, an open CDATA section and Base64 with a surplus character are decoded as far as they go.
- **Wrong guess.** Decoding every open string redacted less in some of 20,000 generated requests, where a corrupted `{"pin":"1234n}` no longer got the rule for plain text. A string of under 16 bytes therefore keeps that rule.
- **Cost.** The races of such a request are `incomplete`.
- **Still open.** An aborted response that is no JSON and has no `Content-Length`. Hexadecimal that is cut off. Names in an event that sampling skipped.
- **Test.** `UnnamedTokenIT`, `FailClosedTest.redactsADocumentInAValueThatIsCutOff`. `RedactionDigestTest` has a new digest, as for any change of a rule.
