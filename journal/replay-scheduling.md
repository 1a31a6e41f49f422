# Replay scheduling

The order was later changed: see [fleet-1](bugs/fleet-1.md) and [the indexed queue](replay-queue.md).

## Problem

Collectors see conflicts thousands of times faster than sandboxes can replay them, and nearly all are benign. A refutation
holds only for its witness: check-then-decrement is harmless until the last unit. A proof does too. So no signature is ever
closed, and a new bug must not wait behind the benign ones.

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
2. Other untested classes, repeated anomalies and reruns of reports share the sandboxes 3:1:1. One run at 6:1:1 was worse
   ([sandbox-speed.md](sandbox-speed.md#queue-order)).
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

## A backlog of thousands of classes

At 32 collectors and 5 million events/s, the queue filled, a two-core leader completed one job per second, and the log grew to
111 GB. There were four causes.

| Cause | Change |
|---|---|
| New anomalies were exempt from the limit on assemblies, and most generated classes are anomalous. Up to 256 per collector were granted, outlived their reservations and overflowed the queue | Every kind of offer has a quota |
| A full queue failed the submission, so the collector resent the traces every 2 s and pinned its log | A submission fails only without a leader. The excess counts as `shed` |
| The leader parsed, re-encoded and compressed each candidate, and did the reverse for each lease | Collectors compress and workers decompress |
| Every collector repeated every class: classes times collectors offers per delay | The leader spaces all repeats at 2,000/s, by adding 0.5 ms to one shared schedule per refusal |

| Rejected | Why |
|---|---|
| A short queue, with traces assembled only when a slot is free | A race that occurs once would expire with the log whenever the sandboxes were 75 s behind |
| Candidates stored on collectors | It needs a second replicated store. Compressed and opaque, they were a small part of the leader's profile |
| Batching Raft writes | Ratis already group-commits the collectors' concurrent submissions |
| Displacing the oldest job from a full queue | Benign classes recur, so they would displace each other without end |

An untested benign anomaly looks like an untested bug. Only their age differs. So a class has its own quota and the last eighth of
the queue for 15 s after its first offer, and in a backlog every second lease takes the newest class.

One machine with three collectors did not reproduce the failure: at 150,000 events/s the same generators gave 480 signatures, and the
queue stayed near empty. `BacklogTest` builds the backlog directly. A guess that old witnesses pin the log for each other was not
confirmed: `RetentionTest` passed before their expiry was made independent of the pins.

With all four changes, in one run on the real machines, the queue peaked at 2,257 jobs, the single stand-in worker completed 40 per
second, and the log levelled off at 55 GB. No change was measured by itself. That run showed one more fault. Starting a profiler
stalled the leader, requests timed out and were repeated on new TLS connections, and threads waited up to 11 s for the state's
monitor. It recovered after 25 s. Offers now wait in their own queue and are refused after a second, and collectors batch repeats for 500 ms.

The quota for incomplete candidates was first a rate, 25 per second. A fault test then lost the finding of one conflict in 2,718 after a
long rolling restart, and eight in another run, because they were deferred for over 60 s. The rate now applies only to signatures that already have a
finding, and an outage of the controller does not count toward the 60 s. That was not enough: on starved CPUs, two more runs lost 9 and about
150 findings. A class that waits only for an assembly now pins the log for as long as that takes. Only a queue limit sheds.

## Repeated work

Once a proof took ten times as long as a refutation, a share of the leases no longer meant a share of the time. Ids made of words also give one pair of sites several
key patterns, and so several signatures, each of which was proven as a new anomaly. [Sandbox speed](sandbox-speed.md#changes) has the gain.

| Job | Treatment |
|---|---|
| Its sites are being replayed | It waits, as a job of the same signature already did |
| Its sites have a report of high severity | One lease in 64, and any idle slot. A low report's jobs keep their priority, because they may raise it |
| Its sites and class were replayed on another key pattern in the last 2 minutes | It is a repeated anomaly |
| Its pair of root endpoints was replayed in the last 2 minutes | It follows other pairs of equal priority |
| It is a straggler, but its worker has just made a proof in normal time | Its backup takes only an idle slot |

No job is dropped: another key pattern may need its own suppression, and another signature of two endpoints may be another bug.
Excluding all jobs of a running pair of endpoints was rejected, because two checkouts have dozens of signatures.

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
