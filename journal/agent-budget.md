# One memory budget for the agent

## Problem

Only the emitter's queue had a bound. Event streams, a long pipeline, a thread that kept submitting work and a dead emitter thread
each filled a service's heap, and a chain of 10,000 stages cost 90 times the CPU. Reading every hook found more of the kind: `MULTI`,
`WATCH`, Kafka, RabbitMQ and SQL transactions, held locks, unread responses, endpoint segments, SQL literals and copies of large values.

The difficulty is that the agent's state hangs on the service's objects, which may be abandoned without notice. A count that is
never released blinds the agent for good.

## Options

| Option | Why not |
|---|---|
| A count limit for each collection | The limits multiply: 1 MiB a body was one, and 500 streams broke it |
| Explicit release only | An `exceptionally` stage that never runs, or a cancelled timeout, leaks its count on every request |
| Release at garbage collection only | With a young generation of gigabytes, garbage would exhaust the budget between two collections |
| Evict the oldest requests | A backlog of a million tasks keeps 200 bytes for each evicted one |
| Fields injected into futures | Impossible for JDK classes that load before the agent |
| **Accounts: explicit release, a weak reference as the backstop, and an ended request's remainder counted only once it survives a collection** | |

These were compared by reasoning; only the last was built. Each entry has its own table of futures, which dies with it. The global
weak map kept every entry until one collection after its future had died.

Elements that leave a queue unseen must be evicted, and an eviction is harmless unless the element is taken later. So the gap is
declared at the lookup that misses, not at the eviction.

## Constant work

- A branch forked under a truncated label can never be joined exactly, so at most 128 can ever appear in a label. Dropping the rest
  changes no label, which the property test against vector clocks confirms with 192 branches.
- A stage that has run has joined its sources, so it drops them. Before, each join walked 256 stages, and every 256th link of a chain
  was silently lost. Work past a limit now makes the label inexact.
- A join of work that performed no operation emits no event. It still takes its step.

## What the differential suite found in the first design

| Run | Failure | Cause |
|---|---|---|
| 1 | 61.5 MiB with distinct SQL texts | Two caches counted characters. A literal costs 80 bytes for 2 characters |
| 1 | 32.9 MiB in two cases after an outage | A budget of 28 MiB left too little for what is not counted |
| 2, 3 | 33.4 and 46.0 MiB with a budget of 24 | We had blamed the cache of models alone. A heap histogram showed 200,000 literals in the cache of templates, and 5 MiB of static tables in JSqlParser |
| 4 | 34.4 MiB | A stalled collector let events fill the whole budget before the parser loaded. Events now get two thirds |

Two cases were wrong themselves. A 40 MiB value failed without the agent too, and is now 30 MiB. A completely full heap killed the
service's own selector and timer threads at random, so that case now leaves room for small objects and tolerates errors while the
heap is full; a unit test throws errors into the emitter's thread.

## Copied contexts

A process accepts a context once, and only within 60 s. This also separates a proxy's retries. A digest of the method and path in
the context would not help, since a copy goes to the same path. That left one fresh copy sent to two processes, which is what a
load balancer makes of a retry. No process can see it.

| Option | Verdict |
|---|---|
| Accept a context only from the caller's own address | Breaks every trace that passes a sidecar |
| A random step in each callee's label | Exact, but adds 2 to 3 bytes per hop of depth, and every reader of step paths would have to remove it |
| The shard keeps 15 bits of each access's emitter id, in a spare part of its flags | Chosen. Steps of one task from two emitters are concurrent. Candidate assembly then makes each request a root trace |

Only the last was built. It misses a pair whose accesses lie in different tasks, and one pair of emitters in 32,768.

## Result

All 56 cases pass. The agent of 0.1.0 fails 43 of them in the quick form: 31 with another result, a hang or no recovery, and 12 by
its heap alone, several of those through what an earlier case had leaked.

## An intermittent excess in `sql-transaction`

Eight quick runs with four groups added 25.8, 51.1, 27.1, 26.2, 30.2, 26.5, 26.1 and 38.5 MiB, against the bound of 32. The later cases of the
run with 51.1 stayed within the bound, so the memory is released. The probe sums each pool's usage after its last collection, so a young collection after the full one
can add a survivor space of about 4 MiB, which does not explain it.

Class histograms inside the transaction showed at most 28 MiB added, although two of those five runs failed, so the peak comes with the commit. The transaction
kept up to half of the budget in writes. At the commit their event was built, outside the budget, only to be dropped as oversized. A transaction now
discards its writes once they exceed the size of an event. Its gap then covers all keys at the start of the commit, instead of its own key patterns for the commit's duration.
Nine runs after the change added 18.3 to 26.6 MiB, with the bound and the test unchanged. One of them, among six concurrent runs, failed
`submitting-thread` on a reply that was not HTTP, probably through a port collision.
