# Redaction by words and shapes

## Problem

Release 0.1.0 matched nine whole names in JSON and forms. `card[cvc]`, `newPassword`, XML, multipart, Base64, cards grouped by dots, e-mail addresses,
phone numbers and IBANs reached segments and bundles in clear. Redaction and the oracle each had their own parsers.

More redaction endangers verdicts. A value that is replaced in one place and not in another makes replay diverge, and a replaced amount makes it wrong.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Parsers | One per format, feeding a visitor that may replace a value. Unchanged bytes stay as they are | Jackson and StAX: the agent does not ship the first, and the second has no byte offsets |
| Token | A four-round Feistel permutation within character classes | The earlier keyed hash. `u17@example.com` has 2,000 possible tokens, so two users would share a key and seem to race |
| Letter case | Folded before the permutation and restored after it | Hashing the exact bytes, which fails for a service that lowers an address before it builds a key |
| Phone numbers | The last eight digits, as a function of those alone | All digits, which differ between the national and the international form |
| Names | The last meaningful word, and a value that fits it | Any word: `password_attempts`, `pin_id` and `"phone": 12` are counts and ids |
| Random strings | Replaced only after a word such as `invite` or `reset` | Replaced anywhere. Replay generates ids again from recorded randomness, and they would not equal their tokens |
| Unnamed copies | Each entry remembers its secrets, and its request is redacted first | A memory for the whole process, with which one key's recorded name would change over time |

Only the chosen options were built.

## What failed on the way

- Of 50,000 random UUIDs, the first version changed one as an IBAN grouped by dashes, and the second one as a card number that began inside a group.
- Names in plain text would have rewritten `local token=redis.call(...)` and GraphQL's `$password: String!`. Scripts now get shapes only, and a bare word after a space is no value.
- A text parameter of unknown column was redacted if its statement named any secret column. With `password_hash` recognized, that would hit `lower(login) = lower(?)` in every
  query that selects a user. Only the parameter's own clause counts now.
- `authorization` in a body is usually a payment's id, so it needs a random value or the word `Bearer`.

## Cost

`RedactionBenchmark`, µs of thread CPU per 20 KB, three alternating runs on a 32-core machine with a load average of 85:

| JSON body | 0.1.0 | Now |
|---|---|---|
| Short values | 17, 13, 20 | 44, 50, 63 |
| With UUIDs, times and titles | 22, 24, 27 | 71, 67, 69 |
| With three secrets too | 118, 180, 216 | 111, 130, 152 |
| With a URL in each item | 17, 16, 30 | 163, 215, 285 |

Bodies without secrets got slower. The old shift-and prefilter only looked for twelve name endings and long numbers, which cannot find shapes or nested encodings.
An earlier program with the second body took 223 µs before `InertValues` let UUIDs, times and prose skip the text rules. The remaining profile is flat:
name lookup, the inert test and string scanning lead it. Two later changes, one run each: counting a value as inert up to eight digits instead of five
took a body with seven-digit SKUs from 84 to 48 µs, and trying only the address rule at non-ASCII bytes took random bytes from 59 to 25 ns each.
Not tried: a vectorized prefilter, and a fast path for URLs.

## Values that SQL identifies by position

`INSERT INTO people VALUES (2, 'X')` leaked a password. Reading the code for the same kind found more: a cell inside an expression, a bulk insert too long for the
parser, a procedure's arguments, and a result column behind `concat` or `UNION`.

| Option | Verdict |
|---|---|
| Replace every text without a name | A later `SELECT` records the same SKU or status in clear, so the seed and the keys no longer match. Kept only for a table that the catalog lacks |
| Learn positions from `SELECT *` results | A service that only inserts never learns them |
| Read the names with the constraints, which the agent already does in the background | Chosen. The token then equals that of the named column. Only the sensitive positions are kept |

Positions come from the template's text, not the parser's model, because a statement has no model past 64 KiB or when parsing takes over 200 ms.
The first version forgot a union's first branch at its second `SELECT`; its test caught that.

A login that took over 5 s sent its stored token before the response revealed it. Such events are now dropped. Not closed: a slow request to
another path that issues a token, and formats without names. Dropping the events of every slow request would hide the races that slowness causes.

## A PIN in an export

`PrivacyIT` once found the generated PIN 85610709 in its exports, although the same seed had passed before. The run was near epoch second
1799419856, so a timestamp in microseconds probably contained those digits. That is an inference: the files were deleted with the test's
directory. The search for short numbers now skips runs of 13 digits or more, so a recurrence would point to a real leak.
