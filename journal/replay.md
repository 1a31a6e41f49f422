# Choosing what to replay

## Problem

A witness names two accesses. A proof needs processes to start, a seed, replies for everything not started, and a schedule. A checkout
crosses 15 to 40 services and each JVM costs about a second, so starting everything and trying every interleaving is out.

## Which services run

| Option | Verdict |
|---|---|
| Only the services that make the two accesses | A caller that compensates or retries would be missing, and its fix with it: false reports |
| Every service in both traces | 40 processes per candidate, and every key that any of them reads must be seeded |
| Paths to shared keys, effects and publishes, growing when a stub misses | Chosen |

Keys that both actors only increment by one or append to do not make a service live. Otherwise one fleet-wide metric would pull in
every service.

## Which schedules run

Dynamic partial-order reduction would find every distinct interleaving, but needs a sandbox run to discover each branch. Instead the
solo runs give each actor's command list, and schedules with up to two preemptions are *simulated* on those lists. Only schedules that
order the conflicts in a new way are run. A read-modify-write needs two; two single atomic commands need none, so most benign
signatures cost three short runs. Trying fewest preemptions first makes the first harmful schedule minimal, so there is no separate
minimization pass. The price: a conflict that exists only on a path that no solo run takes is no preemption point.

## Feasibility

The first draft exempted stubbed calls to *watched* services from the outside-order rule, on the grounds that their traces show no
shared key. That was wrong before it ran: a watched lock service can hold its locks in memory. Every stub is opaque.

Edges that only clock uncertainty allows can point both ways and deadlock a run. They are kept as a weaker class, dropped only when
nothing else can move. A stale read disproves an edge, except on a key that its writer restores (a lock is absent before and after).

A pair that the outside order serializes was at first dismissed without a run. A miss on seed 42, which left no run to inspect, suggested
the flaw, and a unit test reproduced it: a slow stubbed reply puts an older write after a newer one, so the only feasible order is the
harmful one. A forced order is now harmless only if it does not
reverse the issue order.

## Fidelity

The design called for a fidelity run before everything else. Real code on a real seed is a valid execution whether or not it matches
the recording, so fidelity only guards against a sandbox configured unlike production. It now runs after a harm is found, which saves
two runs on every benign witness.

## State in warm processes

Fresh processes for each of about twelve runs would cost 12 s or more per witness. Warm ones can remember a request (a dedupe set, an
id counter). The first solo run is repeated, and after a harm so are the serial runs; any difference switches that witness to fresh
processes. The third reproduction is always cold, because a bundle's rerun is.

## Rerun

Following the recorded schedule cannot work on a fixed build, whose commands differ. A rerun repeats the search, which is
deterministic: gates are taken in path order, not arrival order.

## State in a process

Four flows were each combined with 14 habits of real services, such as lazily loaded settings and sampled logging (model-labelled).
The first score was 25 of 42 bugs, with no false report on 14 correct flows.

| Failure | Missed | Change |
|---|---|---|
| A fresh process loads what production had cached, and the candidate's traces lack it | 12 | The worker fetches that process's earlier read or call from the log |
| A request waits, with a timeout, for a second one that a solo run never sends | 3 | The wait expires when nothing else can move. Not for two branches of one request, which is still missed |
| A script that counts requests answers differently in each order, which looked like a lost claim | 1 | No refusal if the request makes its stale write all the same |
| Every third request flushes a counter, so the fidelity check failed | 1 | It ignores increments and appends to other keys |

For cached values, three designs were weighed. Treating the value as absent if the request still repeats its recorded writes is free,
but fails whenever the value matters. Keeping rare replies in the agent would cover any age, but costs memory and time in every
container. A scan of one emitter's batches costs nothing until a replay needs it, and reaches back only as far as retention.

The extra read also shifts the step numbers of later forks, which name the actors when both are branches of one request. A step
without a recorded counterpart now moves the branch along.

The fix exposed a fault in [noise learning](noise.md): sampled logging added a step to the perturbed run, the preemption point moved,
and the lost amount itself was taken for noise. A repetition now counts only if its commands ran in the same order.

## Tasks of one request

Fourteen ordering flows on 11 transports gave 36 of 55 bugs and no false report on 99 correct flows. Six misses were tasks that a
handler starts on an executor, on a thread or by an asynchronous call: branches had no issue order. Giving every unawaited branch one was
rejected, because a timer that expires an unpaid order would be reported for running before the order is stored. The order now applies
only where production reversed it.

## Calls and fixes

Five flows over 15 ways of calling a second service gave only 11 of 30 bugs. Eleven misses had one cause: the callee had a single
thread. A preemption came right before the stale write, inside the callee, where it blocked the other request, so every schedule ran
serially and the plainest lost update was refuted. Every earlier test service had a thread pool. Preempting at every call would multiply
the schedules of all candidates; the earlier points are now tried only after a run in which an actor was blocked outside any gate.

Five bundles were rerun against ten kinds of fix. Atomic commands, scripts, `WATCH`, monitors and idempotency keys passed, but a Redis
lock was `inconclusive`, because the recording says nothing of its key. In a rerun such a key now starts out absent, provided that the
run writes it or the contested key. Otherwise a new required setting would make every request fail, and pass as a fix.

## Order through a third request

The 1,000-machine run reported a correct job. The schedule read a wallet before the request that opens it, although the job finds its
wallets in a set that a third request fills only after that one has answered. No bundle was saved, so this reading comes from the
finding's text. On a saturated host the job had started before the opening, and the seed held the set as the job later saw it.
Counting every read as a reply from outside would forbid most predicted schedules. Only a read that can have named the contested key
counts: any earlier read of a job, or one whose result holds an id of the key that the request does not.

## State that a fix introduces

A rerun let every key that the recording lacks start out absent. A first-use check fixed a count-then-insert by locking the parent row, which
the recording had never read. The sandbox lacked the row, the lock held nothing, and **correct code was reproduced**. A key that the run only reads now
leaves a doubt on any harm. Seeding a placeholder row would give `fixed`, also where production has no such row and the lock is useless.

The same check added a `@Version` column, and the rerun was inconclusive. A column with a default that no recorded statement names now holds that default.
