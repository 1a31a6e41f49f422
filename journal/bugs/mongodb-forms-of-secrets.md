# Six forms of a secret in MongoDB commands were recorded in clear

- **Found by** the tester of the connectors, a model (connectors-9, case `uuid-token`), who also saw the other five once each. That tester kept no sample of those, so the forms below are reconstructions, and each leaked in a test.

| Form | Cause | Fix |
|---|---|---|
| A UUID as the `_id` of `refresh_tokens` or `sessions` | The id was treated as a key's segment, which covers no UUID because that is usually its owner's id | A collection of tokens, keys or sessions names a UUID. `passwords` and `training_sessions` do not |
| `{tokens: {X: 1}}`, `"sessions.X.uses"` | Only shapes were replaced in a field's name | A random key with a digit is replaced under such a name, in any document |
| `$elemMatch: {value: X, name: "pin"}` | A label names only later siblings, and not those of an embedded document | The command is omitted, as for `attributes.$.value` |
| `/^ann@example\.com$/` | The escape hides the shape | The command is omitted if redaction changes only the unescaped text |
| `pin: 482913.0`, `phone: 1.4154829137E10` | A decimal number is no code | A whole number gets the token of its digits |

- **Cost.** If a token's `_id` is its owner's UUID, the request's other keys with that UUID are replaced too, and a race on them with a request that names no token is missed.
  For that reason the same rule is not applied to Redis, where `refresh_token:USER` is common. `refresh_token:UUID` stays in clear there unless its request names the UUID.
- **Test.** `MongoRedactionTest`.
