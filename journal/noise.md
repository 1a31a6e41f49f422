# Noise in outcomes

## Problem

Outcomes were masked by format: UUIDs, ISO and epoch times, and random numbers as programs usually print them. Four sets of blind flows
never showed a gap, because they shared one helper for ids and times. To test the rest, eight small flows were each combined with 13 ways
to generate a stamp, and three of them with 13 ways to run or encode a command. That gave 78 bugs and 65 correct flows, model-labelled.

**19 of the 65 correct flows were reported.** A cancellation that is sent twice stores the second request's stamp in the interleaving and
the first's in a serial order. Any stamp that the mask did not know made that a lost update or a stale check.

| Stamp | False reports among 4 correct flows |
|---|---|
| `AtomicLong`, with and without a prefix drawn at start-up | 4 and 3 |
| Thread name and process id | 4 |
| Base64 of `SecureRandom`, random letters, a 4-digit number, `yyyyMMddHHmmssSSS`, a snowflake id, part of a UUID, a digest of the time | 1 each |

## Options

| Option | Result |
|---|---|
| More formats | Endless, and a small sequence number has no format |
| Give both requests the same clock and random values | Breaks code that needs unique ids, and does nothing for threads or sequences |
| Ignore every field that differs between two runs | Hides a lost cart line when the whole cart is one delimited string |
| A mask for each run, of the words that differ from its own repetition | Masks a quantity of 1 in the run that drew id 1, and not in the others |
| **One mask for all runs, of the words that differ; short numbers only after the same field name** | No false report on the 65, and no bug hidden by the mask |

The repetition inverts every random bit and moves the clocks by 1.1 s, plus 1.1 ms per reading so that durations change. It runs on the
other side of the proof's one restart, which reveals process ids too. It costs five warm runs, only after a harm.

A first draft would have hidden `balance + random bonus`, since the balance changes with the bonus. A word is therefore kept if it occurs
in a serial run and in no solo run: it depends on the other request. That test is not used on services that keep state in memory, where
a sequence number depends on the other request too.

## A miss counter taken for an id

Ids drawn from counters still had a mask for each run, the design that the table rejects. A blind set's second run showed the cost: a miss
counter reached 23 in the interleaving only, the cached value held `08:23:39`, and so one run masked the minute and the others did not.
The first guess, a clock that was not replayed, was wrong. Those ids are now masked in all runs alike, and a counter is a sequence only
if one site stores its result every time.

## Limits

A value that combines data with a sequence in memory is masked whole.
