# Verdicts by experiment

## Problem

The [oracle of 0.1.0](oracle-by-rules.md) guessed from names and values which cells were noise and which were business data. On unseen
code it reported 4 of 94 correct flows and most races that their owners accept. A balance near the epoch time was masked, and renaming a
column changed a verdict. On [the corpus](corpus.md) it found 70 of 82 bugs, refuted 8 of them, and reported 13 of 176 correct flows and
19 of 25 accepted races.

## Structure

The oracle is pure, and asks a `Laboratory` for runs. One record, `Experiment`, describes them all: edits to the seed, a schedule, edits
to the final state, probes, and a perturbation. The same code therefore runs on the sandbox, on an in-memory model with exhaustive
interleavings, and on recorded trials.

| Choice | Alternative | Why |
|---|---|---|
| Rerun the schedule before each probe | Restore a snapshot | A snapshot lacks stream ids, column types and process memory. The rerun is skipped when the previous probe changed nothing |
| Compare raw outcomes first | Always repeat each run | Most schedules equal a reference byte for byte |
| Mask each run by its own repetition, then unify equivalent masks | One mask of words for all runs | A drawn id of 1 masked a quantity of 1 |
| No screening mode | Keep it | It existed to mask values that warm processes remember, which a repetition now does anyway |

## Where the planned table was changed

The plan was a table of five rows with one desk check. These departures came from walking through known flows, or from runs.

| Planned | Counter-example | Now |
|---|---|---|
| Readers that answer as after a reference make a difference benign | After an oversell, the next buyer is refused at stock -1 as at 0 | A double win is judged before repairs. Recovery needs a reader that takes another path |
| A double win on a cell that the check reads | `SELECT *` reads `attempts` beside `status` | The cell must *decide*: with its seed value restored, the refused request is accepted |
| A surplus write that reaches a probe is high | A dashboard shows that a relay really sent twice | A record of a repeated message, or of one request sent twice, must carry an amount. That is tested by altering the number in the request or store |
| Any write that differs for good is confirmed | Two requests pick the less loaded target | A choice of target refuses nobody. A duplicate value is a harm only if six later requests never get it again |
| Noise is compared up to renaming | Two last-seen times from different requests | Only an id that a serial order hands to both actors is compared by identity, and only if it does not follow the clock |
| Probes run on states advanced by expiries | A limiter counts rows newer than 30 s; a cache stores its own deadline | Probes can read later clocks. A job is tried after one period and after the maximum staleness |
| Everything else is a question | 24 questions on 103 flows, many about retry and miss counters | Counts that only additions touch, on a contention path or shared by all entities, are benign if altering them decides nothing |

Two experiments survive from 0.1.0: the altered seed that tells a last unit from a flag, and the probe for path words.

What still reads text rather than runs: HTTP's safe methods and 2xx acceptance, tracing headers, the guess that a word with a digit is
an id when keys are related to requests, and the comparison of a third party's replies. Each proposes an experiment or withholds a
report, except that equal ids make two keys copies.

## Failures on the way

| Run | Result | Causes |
|---|---|---|
| Model, 110 scenarios, first run | 14 failed | The model ignored edits. A counter taken for a sequence masked its own cell, which hid a double restock: a counter's own cell is never noise |
| The same with a page on every key | 4 correct scenarios reported | `redirect_at`, a sum of durations and a last-outcome note counted as surplus. The fourth stays: an atomic revision number that a repeated request raises twice, with a page that shows it, equals a coupon that pays 1 |
| Default fleet | 33 of 33, 0 of 70 false | A repetition 1.1 s later paired one log line with the other actor's. Masks are now unified by template |
| PostgreSQL corpus | 2 false | A peak gauge and a windowed limiter counted as double wins |
| Redis corpus, seed 2 | 8 false | Those, and: a failed `SADD` to a dirty set counted as an escaped refusal; a view count in the response counted as an allocated number; a second token was called dangling although it was stored |
| Seed 3 | 3 false | Two came back through the next row of the table. The third was an orphan record credited with the winner's id |

## What the blind sets and public applications showed

| Wrong verdict | Change |
|---|---|
| Two copies of one request counted as competitors | They are one intent if they leave the same state alone, or repeat an idempotency key |
| A repetition changed only the seconds of a time, so its minutes passed as data | A time is one word |
| A GET that places an order was taken as read-only | A safe method counts only if the run keeps to it |
| A fill after `KEYS` and `DEL` had no overwritten write, because the invalidation found no key | The delete that the serial orders send counts |
| A second share code was reported although both codes resolve | The first fix guarded another branch, and the report came back. An id that still names a key or a field is not lost |
| A script's other result and an unmasked request number passed as a refusal, so a bug was refuted | Unmasked runs are compared with full orders only |
| One request read a row with two filters, and the seed took the second for a later insert | The request's earlier complete result is searched first |
| About 60 schedules that harm another table were each judged in full | A cap of eight left 46 jobs undecided. A run is now skipped if it repeats a known harm and leaves the contested key as a serial order does |

### Later sets and applications

Sets [4](blind-set-4.md) and [5](blind-set-5.md) and the [third set of applications](public-applications-3.md) showed these.

| Wrong verdict | Cause | Change |
|---|---|---|
| A second order stayed behind a status 500, and was **refuted** | What a refused request writes for itself was never a difference | `AbandonedWrites`. The first version also questioned a bid that is recorded but does not lead, so the failed request must not get the record's id |
| The same harm then counted as repaired | Unmasked runs were compared on a masked cell, which both lack | Agreement counts only after the reader has written |
| A double restock was a question in three applications | Its readers need a token, a cart or a message that no substitution supplied | Alter the number on the reader's own recorded entity. Proposals also copy the actor's headers |
| Two default addresses were a question in three applications | The references disagree with each other, so no write is missing from all | `SupersededRecords`, and a reader that loses part of its answer. Reporting every pair of records that both look like the first was rejected: two log rows with `cache_hit=false` have that shape |
| Two cart lines were a question | An ORM flushes the insert and the update at one site, so nothing was omitted | An action says whether it inserts |
| One bug was blamed on each table that it read | The contested key won ties | Revert each table in turn, and blame the one that decides the refusal |
| A double submission closed the stock's signature, and hid an oversell | Any harmed key claimed the proof | A stale check belongs to its checked key, if production conflicted there too. The first version **refuted** a write skew: each signature left it to the other, and skipped the mirrored run for having the same outcome. A run with a new stale read of the contested key is now always judged |
| A proof became a question in one run of two | Edits to SQL rows did nothing in a slot whose database had been created under the server's address, not its identity | A key is matched by its database's name |
| A consumer's retry counter was reported (**false**) | The consumer also retries when it runs alone | A cell that only the interleaving adds to is no wrong write |
| A response copied into an operation log was a lost update (**false**) | Two inserts looked like a write and its cleanup | A cleanup is no append |
| A snapshot with an offset was a lost update (**false**) | Its reader takes the same steps with another argument | A read whose argument is the stale value counts as another path |
| Last order per user and per shop were copies (**false**, once) | Two ids had the same set of words | Whole arguments must agree too. Comparing word lists lost a member that repeats its key's id |
| A duplicate browsing record was `high` | Every changed check was severe | Only one that a client would see |

Masking the solo runs by the templates of the serial ones would save two runs per trial. It hid two lost updates in the model, because a
general template that comes first absorbs specific values, so it was reverted.

### Thread names

We assumed that an unmasked `PID/thread` stamp causes only questions. Four seeds on 52 machines gave at least three false reports from it, and
restarts that took up to 104 s. A repetition changes neither value reliably.

- Deterministic names in replay were rejected, because a proof would then run on values that production cannot have.
- Altering them in the perturbed repetition left two false reports. The test for "depends on the other request" saw another thread
  after the other request than alone, and its control run agreed by chance.
- Recording the name as a consumed value would turn that test off for every handler that logs its thread.
- The alteration is now a fixed prefix of digits, which marks the cell. A value that is cached at start-up is still not altered.

### Tests whose expectation changed

- `SqlReplayIT` expected reports for five extra rows that no response shows. The old oracle told them from remarks by their values. They are now
  declared, and the three remarks must be questions.
- `RedisReplayIT` expected two reports for two subscribers that share their faulty lines. They are one report.
- `receipt-row` keeps its label and is missed in every seed: its duplicate holds no amount, so it equals an audit row with a page.

The oracle has about 7,300 lines. The goal was fewer than the old one's 5,420.

## Cost

Over 271 recorded trials, a refutation took 12 runs on average, a proof 27 and a benign verdict 36. Judging itself takes about 15 ms
per trial, so runs are the whole cost.
