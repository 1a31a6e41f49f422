# Replay scheduling

## Problem

Collectors see conflicts thousands of times faster than sandboxes can replay them, and nearly all are benign. A refutation
holds only for its witness: check-then-decrement is harmless until the last unit. So no signature can be closed except by a
proof, and a new bug must not wait behind the benign ones.

## Options

These were compared by reasoning, and the chosen one is checked by `ReplaySchedulingTest`. The constants are not tuned by measurement.

| Option | Why not |
|---|---|
| First in, first out | At one second per replay and 16 slots, 3,000 benign signatures delay a new bug by three minutes |
| One replay per signature | Misses the last unit |
| Strict priorities | An anomaly whose first witness was inconclusive waits behind every untested class; or, ranked above them, benign anomalies starve those |
| A score weighted by the signature's past replays | The busiest signature has the most replays, and its new class is the one that matters |
| Collectors submit every candidate, and the controller drops the excess | Trace lookup is the expensive part, so the decision has to come before it |

## Chosen

A collector first offers a witness, which is a few hundred bytes and needs no Raft write. One collector at a time is told to
assemble a given class.

1. An untested class with an anomaly goes first, and a quarter of the queue is reserved for such classes.
2. Other untested classes, repeated anomalies and reruns of reports share the sandboxes 3:1:1.
3. Resamples are admitted only while fewer than four jobs per slot are queued, and run last.

Within a priority, the signature with the fewest tested classes and running jobs is first, so every signature gets one
replay before any gets a second. Warm services only break ties: ranked higher, they would let one warm service hold a worker.

| Class | Immediate replays | Then | Up to |
|---|---|---|---|
| With an anomaly | 3 | 4 s, doubling | 2 minutes |
| Without | 1 | 16 s, doubling | 1 hour |

The delays are eight times shorter while a slot is idle. The collector keeps a refused witness and offers it again.

An incomplete candidate never touches the backoff. An `Ordered` verdict ran nothing, so it leaves the class untested. Taken
literally, that would replay a publish and its consumer without end and at top priority, because every witness of that pair is
ordered. After four in a row, the class gets its own backoff and the lowest priority.

## Leases

Replicating leases would cost a Raft write per renewal. They live in the leader's memory instead. A new leader learns of running
jobs from their renewals, and at worst leases one twice; the first verdict wins. A job whose lease expires five times becomes
inconclusive, so that one candidate cannot keep killing workers.

## Departures from "confirmed signatures only count"

- A predicted report still accepts an untested anomalous class, because that is the only way for it to become observed.
- When a rerun marks a report fixed, its signatures are forgotten. A fix may stop the bundle's schedule and leave another.

## Known weakness

A harm that shares its class and anomaly with a stream of harmless witnesses is found only if a resample picks it. The remedy
is a finer class, not a shorter backoff.
