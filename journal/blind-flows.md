# Blind flows

The fleet's scenarios were known when the oracle was written, so they are no measure of unseen code. These flows were written by a
model that had seen neither the detector nor its scenarios, as ordinary services on JDK HTTP, Jedis and Lettuce. They are
model-labelled; an audit of store contents and third-party calls confirmed that each bug did harm and no correct flow did. Each round's
first score was taken before its flows were read or used to change the detector. The flows are not part of this repository.

## Round 1

First score: 19 of 20 bugs, no false report on 22 correct flows, but 3.0 reports per bug.

- **Duplicates.** Eight bugs were reported once per entity, because their ids were words (`/wallet/iris-pine-sage/topup`), and nothing
  in the text tells such an id from a route word. Dropping the key pattern from the root cause would merge distinct bugs behind one
  generic handler. The sandbox now finds out by experiment: it sends the request with another word in that position, and the word is a
  parameter if the same code runs and passes it on.
- **The miss.** Work after a response overwrote the client's next request. That request had to wait for a metric write that came first
  in production, and the scheduler advanced the first actor in path order, which ran the harmful write before the metric. Within an
  actor, a command on the contested key now goes last. That was half of it: a later rerun reached the schedule and still missed, because
  the oracle expected the newer request to write its value when run alone, and alone it finds no order.
- **Load.** Every request wrote one `last_request` timestamp, which made every pair of endpoints a signature. Accesses that commute
  (additions, or writes of the same masked value) are now refuted without starting a process.

## Round 2

First score, on the same build as round 1: 14 of 21 bugs, and one false report on 22 correct flows. A further report had no
`resources`, so the scorer could not attribute it and counted it as false; it was one of the seven missed bugs.

| Flow | Cause | Principle |
|---|---|---|
| False report: a moving average of latency | It is a lost update, but of a measurement | A global number that moves by no amount of the request, in code that reads a clock twice, needs a declaration |
| Check and debit in two scripts | A script counted only as a write | A script can be a check |
| Revocation before its grant | `SREM` of an absent member is a failed claim, not a write | Any attempted mutation can be overtaken |
| Old e-mail stays in an index | The overwritten key itself ends as in a serial order | Cleanup that the overwriter skipped is harm |
| `DEL` and `RPUSH` twice | No read at all, and the list looked like a log | A new rule for replaced collections |
| Ignored `EXEC` failure | A lost claim counted as a refusal | No refusal if every command and response is identical |
| Neither approval ships | No trace of the candidate had the shipping call to borrow from | Path examples also differ by whether the first read found the key |
| A map shared in memory | No store conflict exists | Out of scope, and documented |

## Round 3

First score, with the fixes above: 17 of 23 bugs, one false report on 22 correct flows, 1.0 reports per bug. After 240 s, 3,053
replays were still waiting.

| Flow | Cause | Principle |
|---|---|---|
| The queue; probably also one missed ordering bug | A heartbeat hash and a trimmed access log made 1,900 signatures. Refuting each cheaply was not enough, since each still needs its traces fetched | Unchecked writes to a key that more than 10 sites write share one signature; a key with a backlog yields to others |
| False report: two session tokens, both valid | It looks exactly like a duplicate account | A spare record that expires is bookkeeping |
| An executor reorders two writes | The id was a word, so the key looked like a global gauge, and the path probe ran only after a difference | Probe whenever there is an issue order |
| Peek, then remove | The element behind the head was unknown | `LINDEX` takes a pre-image |
| A shared staging key | No stale read: the read is too fresh | A new rule for a value read back |
| Read-modify-write of a time to live; a count by `KEYS` | Neither is a resource | Not fixed; documented |

Rerunning round 2 showed that the rule for expiring records was too wide: it hid a one-use code that opens two sessions. A spare record
is now bookkeeping only if no run refuses to issue it. A rerun of round 3 also marked a decimal counter `incomplete`, because the value
before `INCRBYFLOAT` is computed with rounding and so looked like an unrecorded write.

## Round 4

A second model wrote this round. First score: 20 of 22 bugs (91%), no false report on 22 correct flows, 1.0 reports per bug. Both
misses were `inconclusive`:

- A list's length is used as a registration number. The stale value is only copied into a record, which correct code does too.
- Neither of two approvals issues the permit. The fix from round 2 did not apply, because ids that are words give each entity its own
  sites until the agent has seen enough of them, so no example of the issuing path was attached to the witness. Fixed: a site
  now carries a hash of its frames alone, and one without an example borrows from the same code under other endpoints. Examples are
  still per shard, so a path that ran only once helps only the keys of its collector.

## Round 5

A model that had read only the set-up pages wrote its own plumbing this time: three plain services on Jedis and Lettuce, and one Spring
Boot service on PostgreSQL. First score: 25 of 26 bugs, no false report on 32 correct flows, 1.0 reports per bug. An unchanged second run
made one false report, by [a coincidence of numbers](noise.md#a-miss-counter-taken-for-an-id).

The miss takes a free locker with `BITPOS` and `SETBIT`. The second `SETBIT` returns 1, which looks like a lost claim, and the locker's
number appears only in the responses. It is not fixed.

From a clone and from the archive, the same author attached a service, exported and reran its report, fixed the code and saw `fixed`,
in about 80 s each.
