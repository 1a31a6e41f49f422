# Tokens in the request that issues them

## Problem

Credentials were recognized in request headers. A login has no such header: it generates a token, stores it under a key such as
`session:<token>`, and only then returns it. The store write, the `UUID.randomUUID()` result and a `token` field were recorded in clear.

## Options

| Option | Result |
|---|---|
| Replace every value that comes from `UUID.randomUUID()` or `SecureRandom` | Rejected. An order id has the same source, so its creator and its later readers would record different keys. Arbitrary encodings of random bytes cannot be traced |
| Replace every high-entropy word everywhere | Rejected. Replaced ids hash to other partitions in replay, as happened with card numbers, and do not match snapshots |
| Replace ids in keys that contain `session` or `token` | Rejected. It misses `sid:` and `s:`, and hits a gym's `session:<id>` |
| Hold a request's events until its response, and redact them again with what the response revealed | Chosen. A value is a secret because it is used as one, and gets the token that later requests' headers get |

## Costs

A held access is listed as in flight, so only its key's window waits. The hold ends after 5 s, because a request that pauses for
30 s between its read and its write must not void its windows. Above 4,096 held keys the seal's time is held back instead.

Replay used to force the version bits of every UUID. A token does not keep those digits, so now only derived UUIDs get them.

A business value named `token` is replaced too. A race between a request that names it so and one that has it only in its path
is then missed. Leaking is the worse fault. `session_id` counts only in a login, since it so often names a business object.

A consumer redacts a message when it fetches it, before the delivery's entry exists. Leaving the field until the delivery
would change the content hash that links it to its publish, so the delivery looks its tokens up in a bounded table instead.
