# The harm oracle of release 0.1.0

It was replaced by [experiments](oracle-by-experiment.md).

## Problem

A replay yields a suspect run and reference runs. Something must decide whether their difference is a bug. The starting design had
tried two answers on models: "differs from every serial order" falsely reported 13 of 19 correct patterns, and six named harms found
35 of 42 bugs with 1 false report in 47. The second missed duplicate rows, winners that are never stored, stale totals and stale mirrors.

## Options

| Option | Verdict |
|---|---|
| Compare whole keys | Cannot say which part of a document differs. One timestamp or retry count makes the whole key novel. Not built |
| Detect dependency cycles, as a serializability checker does | Needs no values, but a cache stampede and an idempotent double submit have the same cycle as a lost update. Not built |
| Flatten outcomes to cells, and ask of each cell which run explains it | Chosen |

A cell is a JSON leaf, a hash field, an element of a multiset or a distinct effect. Two notions carry most rules:

- A **novel** cell has a value that it has in no reference (stock of -1, a balance credited twice).
- An actor's **gain** is a cell that ends as if the actor had gone first, and differs when it goes second. If both actors keep a gain, no
  serial order explains the outcome. A last-writer-wins cell is never a gain, because it belongs to whoever goes second. That removed
  the need for any special case for presence keys and "last order" keys.

Write skew, a coupon used twice, pay against cancel and a line added after closing all reduce to two gains. The one correct pattern with
two gains is the idempotent transition in which each actor also notes that it was the one (`paid_via`, `webhook_at`). `Transition`
separates it: the actors agree on a change, contradict each other nowhere, and do not both receive the same kind of cell.

## Guesses that were dropped before they were built

- *Mask every long token with letters and digits.* It would erase base64 values and stock counts of ten digits, and hide their lost
  updates. A token is masked only if it is a UUID, a time near the run's clock, or a rendering of a random value that the run consumed.
- *Mask every timestamp to one placeholder.* It would hide a lost extension of a subscription. Times keep a resolution of 27 minutes.
- *An actor that lost a claim is aware.* `SISMEMBER`, credit, `SADD` loses the `SADD` and ignores that. Such an actor is unaware if it
  writes exactly what it writes alone.
- *Copies are keys that agree in the seed.* A blindly written key has no known seed, and one user ordering twice from one shop makes
  the two "last order" keys agree. Copies must also be named after the same request parameters.
- *Tell a dead-letter queue from a retry queue by its name.* Names are no principle. The collectors report whether anything in the
  fleet consumes the pattern.

## Model results

`HarmOracleTest` judges every interleaving of its model scenarios, 65 at first, in about 6 s. They were written with the rules in view, so they are
regression tests and no score. The first run failed 4:

- Three misses had one cause: a read and a write on one source line have one site, so the write looked like a retry of the read.
- One false report: the duplicate-effect rule rightly declined a borrowed acceptance, and the stale-check rule then reported the same
  surplus call as a novel cell. Surplus calls now belong to the first rule alone.

## What real runs changed

The first runs on the generated fleet found 15 of 15 and then 29 of 29 bugs with no false report. Later seeds showed three misses, all
in how the oracle reads keys, and none in the rules:

| Miss | Cause |
|---|---|
| A reversed overwrite of a key named by a hash of the id | No request contained the key's token, so it looked like a global gauge |
| The same for an id inside a stream entry | A change for ids that are words parsed the RESP frame as a form, and dropped everything before the first `=` |
| A coupon whose order keys are name-based UUIDs | Every unknown UUID was masked as random |

Seed 25 then made a **false report**: "last order" per user and per shop, under keys named by digests of the two ids. Neither key held a
request parameter, and two empty sets of parameters compared equal. Copies must now share a non-empty set of ids, digests included.

`blind-flows.md` has the rules that unseen code added.

## Styles of one flow

Nine flows were each combined with 30 styles of encoding, logging and answering: 150 bugs and 120 correct flows, model-labelled and
written with sight of the rules. The first score was 121 bugs and **16 false reports**.

| Failure | Count | Principle |
|---|---|---|
| A repeated request whose timestamp lies in a gzip or binary value, or that notes its last outcome | 6 false | One request sent twice is harmless if it leaves what it leaves alone |
| The same, storing its `X-Request-Id` in the record, an audit key or a sorted set | 6 false | A correlation id is as arbitrary as a generated one |
| A sum of durations for each order | 2 false | An amount that changes with the clock is a metric |
| Two buyers write back the last unit, and nothing else is stored | 23 missed | See below |
| A double booking refused by a numeric code, an error array or a redirect | 4 missed | Short numbers and the `Location` header tell a refusal too |

A stock of 1 written back as 0 looks exactly like a flag cleared twice. Guessing from the request (does it hold the difference?) fails
on "buy one" and on "set status 1". The sandbox now alters the seed so that the number suffices for both, and runs them serially: a
quantity ends at its original value, and a flag does not. The altered run only classifies the number; the report shows the real seed.

Left as they are: a double booking by `GET`, which looks like a cache fill, and one whose refusal answers exactly like a success. Two
flows labelled correct are still reported, and the labels are doubtful: a rename that loses one increment of a version number, and a
rename that also stores the new name in a second key.

A second set combined 28 flows with 18 of the styles: 181 of 216 bugs, and 11 false reports on 288 correct flows.

| Failure | Count | Principle |
|---|---|---|
| A webhook and a redirect both mark an order paid, in a delimited, XML or gzip value | 4 false | gzip is decompressed. In other formats, the same new word in both values shows the same change |
| Durations again: the first fix masked the command, but a sum carries data | 4 false | Ask whether the field is noisy, not whether its value is masked |
| The last outcome, noted by two different users | 2 false | An unread word that both would write is nobody's gain |
| Write skew in which both keys end with the same value | 17 missed | Each changes a cell that the other only checks |
| A duplicate entry in a list of payments that nobody reads | 18 missed | Unchanged: an order's history looks the same, so it needs a declaration |

A rerun showed one more false report, by chance. A correct spin lock stored whether it had waited, and the same handler filled an
unrelated cache. The stale check was real and so was the novel value, but one did not cause the other. A value that no request stores
alone is now evidence only in the checked key.

## Redis commands

Forty bugs, each on other commands or key formats, first scored 32. A write by `GETSET` looked like a lost claim, because its reply
differs. A `WATCH` after the read was always preempted behind the `WATCH`, where it protects. Two requests that took the same code from
a set, or the same invoice number, had no named harm, and now have a rule. A stale number that is only stored in a field stays
`inconclusive`, and a balance within two years of the epoch time in seconds is taken for a time.

A request with a pipeline of 100 decrements kept the oracle busy for over 90 s: every pair of a lost and a harmful write recomputed which
actors were refused. Those answers are now cached, and a loop is represented by its first and last write.

Thirty-four correct designs that look racy, such as write-then-verify, generation keys and sagas, gave two reports. In one the loser
stores its refusal with the command that stores a success; a request that stores what it stores when it goes second now counts as aware.
The other is still reported: two requests both pick the less loaded of two shards, which looks exactly like two requests past one limit.
