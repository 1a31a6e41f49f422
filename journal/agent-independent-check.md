# An independent check of the agent

The cases were written from the design, the docs and the test harnesses, before their author (a model) read the code or tests of
`agent`, `emitter`, `payload` or `replay/minimize`. Expectations are model-labelled. The cases aim at likely weaknesses, so the rates do
not estimate production traffic. Each figure is one run on 4 shared cores.

## First score, at 65e4d51

| Check | First score | After the fixes |
|---|---|---|
| 23 programs: equal results, types and identities, and at most 32 MiB added | 23 (22.8 MiB) | 23 (19.7 MiB) |
| The same: at most 25 times the CPU for 10 times the work | 21, and one that passed cost 480 times the bare CPU | 23 |
| 66 secrets and personal values absent from decoded segments and logs | 48 | 65 |
| The same absent from bundles, reports and webhooks | 63, with 2 found and 1 that the search could not decode | 66 |
| 22 amounts, ids and times recorded unchanged | 20 | 21 |
| Races on an API key, a session cookie and a normalized identity number: confirmed, and the value in no file | 3 of 3 | 3 of 3 |

The second column is the independent one. The programs are `ObjectCases`, `ContentCases` and `SqlSessionCases` of `bin/bench safety`, each on a
128 MiB heap without the agent and with a healthy, an absent and a stalled collector. The values are `privacy-samples.txt`, which `PrivacyIT`
sends. Messages were Redis lists, streams and channels. Kafka, RabbitMQ, gRPC and servlet containers were not checked.

## CPU

| Case | Before | Cause and change | After |
|---|---|---|---|
| `compressed-exports`: 3.7 MB of JSON as gzip, passed on 10 times | 33,023 ms, bare 69 | Inspection cost followed the decompressed size, which the service never paid for. A value may now expand to 64 KiB plus 64 times its size, or is not recorded | 109 ms |
| `deep-stack`: a command at each of 2,000 levels | 788 ms, ratio 26.7 | Every new stack was resolved whole, twice. Resolving only the needed frames gave 463 ms but a ratio of 40.8, since the backtrace itself reads up to 1,024 frames. After a deep stack, the next 32 captures now read 8 application frames with `StackWalker` | 238 ms, 8.7 |
| `user-import`: 15,000 passwords and addresses | Ratio 68.6 | Wrong guess: a quadratic list of known secrets. The suite stopped counting at the response, and so missed the deferred redaction of the small size. It now counts until the process is idle, and the unchanged agent gives 8.4 | 9.3 |
| `sql-long-conditions`: 3,000 `OR` terms | Passed; 554 ms and 25.8 once deferred work counted | Each literal split 2 KB of text into clauses. One pass now finds the boundaries | 107 ms, 6.4 |

A limit on tokens per value was rejected: it would drop ordinary large documents. Content that is nearly all personal data is therefore
linear but costly: `user-import` takes 21 times the bare CPU, and `csv-export` 36 times (1,355 ms; 136 ms while its cells leaked).

## Privacy

| Kind | Leaked | Change |
|---|---|---|
| Unknown format | zlib, hexadecimal, UTF-16 (also exported), CSV | A parser for each. CSV is no `Format`, since prose can look like it and comparisons must not depend on that |
| The name is a sibling's value | JSON Patch `path`, a credential's `type` | Both are labels, unless they name an event such as `PASSWORD_RESET` |
| Protocol syntax | A URL's password, `Basic` inside a document, `;jsessionid=` before a query, OAuth's `code` | Each is recognized in plain text |
| Unknown name or value form | `address.line1`, `bankAccountNumber`, `X-Amz-Signature`, `23/07/1984` (also exported) | More terms, and dates with the year last. `account_number` stays: it is usually a key that other requests carry without a name |
| Position in a command | `sms:verification-code:7`, a script's arguments, `lower(last_name) LIKE ?` | Each names its value. Numbers after a script argument, and keys such as `likes:pin:7`, stay, since they may be counts |
| No name in the statement | `INSERT INTO people VALUES (2, 'X')` | Fixed later, with names from the catalog (redaction.md) |

`logo@2x.png` was taken for an e-mail address, and no longer is. `"ski_pass": "SEASON-2027"` is still replaced, since nothing tells it from
`db_pass`. The sample file has the present behavior for that value . The changes altered 4 of the 20,000 requests of `RedactionDigest`.
A first version ended every link-like value at `?` and altered 20, some by leaving a secret's tail in clear.

## Errors of the check itself

- `deep-stack` first had 5,000 levels, which overflowed the stack without the agent too. The figures are for 2,000.
- The search turned `+` into a space, and so reported a time with `+01:00` as altered. It was not.
- The search ignored Base64 below 24 characters, and so missed the `Basic` leak: the raw first score was 49 of 66. A control that each
  document's value is found before redaction exposed it, and the agent from before the fixes confirmed the leak.
