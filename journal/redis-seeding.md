# Seeding a private Redis from a recording

## Problem

A replay reorders commands, so it cannot serve recorded replies: it needs a real server in a state that production had. The
recording holds only commands and replies, of two or three requests among thousands on the same keys. A wrong seed gives a
wrong verdict, so whatever is not known must be detectable when a run reads it.

## Where the state comes from

| Option | Verdict |
|---|---|
| Read production at replay time | Seconds late on a hot key, and the sandbox would need a route to production |
| `DUMP` every key before every command | Unbounded on large keys, cannot be redacted, and depends on the RDB version |
| Infer from replies | Free. Blind for scripts and for overwritten values |
| Infer from replies, plus bounded pre-images for a sample of the blind commands | Chosen |

The first two were rejected by argument, not measured. Each command's meaning is written once, as `KeyEffect`s. The agent
turns them into accesses, `KeyHistory` folds them into an initial state, and `KeyKnowledge` folds a run's effects into a
list of unknown reads.

Pre-image budgets refill at each wall-clock second instead of continuously. Above the limit, all processes then sample the
start of the same second, so overlapping requests tend to be sampled together. Independent sampling at rate p would cover p² of the pairs.

## The cut

Each key is taken just before the first replayed write to it. If the reads before that write disagree, an unrecorded request
wrote between them. Taking the earliest read fails in two ways, each now a test:

- A reads stock 2, another request buys one, B reads 1, and both decrement. From 2 there is no oversell. The view of the last request to arrive is used.
- A spin lock first fails against an unrecorded holder. Seeded as held, the replay would spin forever. The state at the successful claim is used.

Different keys are thus first observed at different instants, and an unrecorded writer may have changed one in between.
Every seeded value existed, but the combination is not proven to have. Two things bound the risk: harm is judged against
serial runs from the same seed, and each request's fidelity is checked against its own recorded values.

An increment that returns its own amount cannot tell an absent counter from 0. It is seeded with 0, because code that
parses a counter's value always copes with 0 and may not cope with nil.

## Unknown is not absent

Treating every dependence on unknown state as inconclusive would lose any bug whose losing path increments a metric that
the recording never touched. So an unknown read is *incidental* if it is the by-product of a write to a key that is not yet
created (a count from nothing, a set addition, the number of deleted keys), or repeats a recorded query. Sizes are
reproduced with marked placeholders, and a reply that contains one is never incidental.

## Time to live

| Option | Verdict |
|---|---|
| `DEBUG SET-ACTIVE-EXPIRE 0` | Keys still expire on access |
| Rewrite arguments in the agent | Once per client library, and blind to `PEXPIRE` inside scripts |
| Extend the time to live after each command | Races with a 1 ms lease, and corrupts `TTL` replies |
| A proxy that runs such commands, and all scripts, under a Lua shim of `redis.call` | Chosen |

The proxy replaces each command with exactly one command, so it never parses a reply, and RESP3, pipelines and transactions
need no code. The same mechanism accepts any `AUTH`, resolves `EVALSHA` and keeps recorded stream ids.

An expiry becomes a schedule step only where a command saw the key absent. The first version also accepted elapsed time
alone, which would have reported a lock that a watchdog in another trace renews.

## Checks

`SeedingPropertyTest` puts a real server in a random state, records up to 8 random commands on two keys, derives a seed,
and replays in the same or a shuffled order. Every reply must equal the real one until an unknown read is reported. Both
properties passed 12,000 tries. Without pre-images, 69% of 11,248 same-order replays had no unknown read of either kind; with
pre-images the test requires none in any order.

What the tests found:

- A `RENAME`'s destination was not seen as written, so later reads of it leaked into its seed. Renaming a key to itself then lost its type.
- A `TTL` after a `DEL` was taken as the initial time to live.
- List pushes carried no type, so a list known only by its length was seeded as a string. The property missed this, because the resulting error counted as an unknown read; an example test caught it.

## Key listings and times to live

Two known bugs were missed: a device limit checked with `KEYS`, and parking time added to a `TTL`. The first had no conflicting
accesses, because each request writes its own key. Telling every writer about every pattern needs fleet-wide state, so only a
task that has itself listed a pattern writes it. The second ended in an equal state, because outcomes had no times to live.
Comparing all of them would report jittered cache lifetimes, so one counts only if the serial runs show it accumulating.

## One token for a mutex

A one-element list used as a mutex was seeded with one element per recorded pop, so both requests entered and a lost update was reported.
There were two causes. Commands were ordered by the middle of their interval, which puts a waiting `BLPOP` before the push that served it.
And when an unrecorded request passes on a new token, two pops look exactly like a list of two.

Ordering blocking pops by their end fixes only the first. Matching pops to equal pushes fails for tokens that change. Pops now get
a pre-image. Without one, `CollectionCut` learns from other requests only while the first still holds its element, and a run that pops further is
`inconclusive`. The cost falls on sites with over 50 pops a second in one process, whose witnesses may lack a pre-image.

The cut across different keys is still unproven. That needs the collectors to list unrecorded writers for every key of a witness.

## A time to live that nobody in the witness set

A limiter calls `EXPIRE` only at the first increment, so its counter was seeded as permanent. Remembering that a key pattern gets `EXPIRE` was
rejected: a cart that gets a short expiry at checkout would make every lost cart update look temporary. The agent probes `PTTL` instead.

## Unknown values that decide nothing

Any read of a placeholder was `inconclusive`, also when the service only copied it. Equal steps under another placeholder are not enough: an unknown
amount of 0 takes the same steps and hides or invents a harm. So the words and numbers that the run sends and stores must be equal too, apart from the
placeholders themselves and what differs in an unchanged repetition. This costs four more runs for each distinct path that reads one.

Two samples cannot find `status == "pending"`. The worst case of that, a cell that one request overwrote before the other read it, is never
tested, nor is a placeholder in a SQL filter.

## Results

In one run of the fleet's `token-lock` flows, the bug was confirmed and all five correct mutexes were refuted. The same run left `slots/watch`
`inconclusive`: its transaction had failed in production, so nothing showed whether the counted set held the member that it would have added. `SCARD`, `ZCARD` and
`HLEN` now get a pre-image, and the next run refuted it.
