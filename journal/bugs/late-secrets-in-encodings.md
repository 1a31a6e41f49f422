# A secret that only the response names stayed if it was encoded, long or short

- **Found by** the tester of the store and HTTP clients, a model (clients-4, case `encoded-token`). The short PIN was known (S2).
- **Shown by** a token that was stored in Base64, gzip or a URL, or that had 1,233 characters. Hexadecimal and JSON escapes leaked too.
- **Cause.** The second pass searched an event's bytes and kept their length, so it could neither decode nor recompress. The entry ignored secrets of over 1,024 characters, and the pass those of under 6, which occur in bytes by chance.
- **Fix.** If an entry has learned a secret since its request, `RecordedValues` decodes each operation into its values, and `NestedTexts` replaces known secrets inside their encodings. `ShortCodes` replaces 4 or 5 digits as a whole value.
  Long secrets have 64 KiB of their own, past which the entry counts as having unread content.
- **Rejected.** Building the event again from its source would need no decoder, but doubles the memory of held events and repeats the hooks' counts and waits. Running redaction again would replace tokens by tokens.
- **Cost.** See [the measurements](../unread-content.md#cost). An amount or id that equals the request's PIN by chance is replaced too.
- **Still open.** Three digits, and words of under 6 letters.
- **Test.** `UnnamedTokenIT`, `RecordedValuesTest`.
