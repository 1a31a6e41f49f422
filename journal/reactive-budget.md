# Reactive contexts: memory, CPU and queues

## Problem

A tester found that each live coroutine or Reactor chain took about 125 bytes outside the budget. With 600,000 suspended coroutines in 256 MiB, a service
stopped answering. A request with 100,000 in-memory items took 4 to 30 times its bare CPU. And a worker that took plain values from a queue ran them for the wrong request, unmarked.

## Memory

A request creates hundreds of contexts, and nothing announces the end of most of them. The options were compared by reasoning, and only the last two were built.

| Option | Verdict |
|---|---|
| A reservation for each context | Its weak reference is larger than the context |
| A counter with explicit release | Internal subscriptions and fallback publishers never end, so it would fill in any service |
| A shared context while recording is paused | Subscriptions outside a request take no task, so nothing would pause. One that starts under the kill switch would leave gaps for good |
| Weak references to one object in 512, charged once they survive a collection | Chosen. Garbage costs nothing, and an explicit end releases what a young collection cannot find |
| Past that share, an open request pays from its own account | Chosen too. Otherwise 50,000 idle subscriptions would stop the recording of every reactive request |

A large young generation could fill before any collection, so live branches also stop at a 32nd of the heap. Unsubscribed publishers first counted towards that limit without
condition. That was wrong: `flatMap` never subscribes to a constant, so one large request could have refused others until the next collection. They now count only while their request is open.

A refused object gets one shared context, whose operations leave gaps. A coroutine's weak map could not hold that without an entry, so coroutines now have a field, as subscribers do.

Added MiB in `bin/bench safety --quick`, after the earlier reactive cases, of which about 9.5 are the agent's fixed heap. The bound is 32.

| Case | Before | After |
|---|---|---|
| `coroutine-backlog`: 300,000 | 43.2 | 14.0 |
| `reactor-open-subscriptions`: 400,000 | 62.6 | 17.3 |
| `reactor-publisher-backlog`: 1.6 million | 38.0, in a fresh process | 23.1 |

The last case first used 1.5 million of `Mono.just`, and added 55.3 and then 34.6 MiB. The field grows that class from 16 to 24 bytes, which is 11.4 MiB that no budget can refuse.
The case now uses a class whose padding holds the field, and the manual states the field's cost.

## CPU

`bin/bench operators` was written for this. Nanoseconds per item in the median of three runs on a 32-vCPU AMD EPYC virtual machine, with all changes below:

| Pipeline | Bare | Before | After |
|---|---|---|---|
| `MAP` | 24 | 49 | 37 |
| `LAYERS` | 58 | 312 | 95 |
| `FLAT_MAP_VALUE` | 61 | 183 | 118 |
| `FLAT_MAP` | 262 | 1,614 | 1,255 |
| `CONCAT_MAP` | 193 | 1,113 | 771 |
| `ZIP` | 340 | 3,126 | 2,413 |
| `RANDOM` | 571 | 3,361 | 3,080 |

1. A change of frames inside one branch swaps a field instead of pushing an activation. An unused branch takes no monitor, an assembly has no volatile field, and lists of frames are shared.
   Together, in one run at a load average of 260: `LAYERS` 350 to 301, `FLAT_MAP` 2,366 to 2,103, `CONCAT_MAP` 1,788 to 1,333. The guess that allocation and locks dominated was wrong.
2. The profile then showed interface calls (22% of `LAYERS`) and the `ThreadLocal` (12%). Advice now gets a subscriber's context through a virtual call, and a thread's context comes from an array. These two were not timed apart.

An inner publisher still costs 0.6 to 1 µs. About 30% of `FLAT_MAP` is type checks against interfaces: JDK 17 caches one interface for each class, so the agent's checks also evict Reactor's.
An agent's superclass for `Mono` and `Flux` would remove most of that, but changes a hierarchy that services can see, and would leave about three times the bare cost. It was not built.

A profile of whole requests gave two more changes. Their shares are of the agent's time on the service's threads in `WEB_CLIENT`, on a busy machine.

| Cause | Share | Change |
|---|---|---|
| Each call of `WebClient` walked a stack that never has an application frame | 15% | No walk |
| Lettuce allocated a native buffer for each argument of the agent's copy | 2% | A heap allocator |

Added µs per request in three runs of `bin/bench stacks --compare`, with standard errors of 6 to 40:

| Stack | Before | After |
|---|---|---|
| `WEBFLUX` | 155, 160, 211 | 130, 162, 169 |
| `WEB_CLIENT` | 352, 386, 388 | 259, 277, 349 |
| `COROUTINES` | 179, 174, 218 | 156, 183, 204: no gain shown |

## Values from a queue

Only queues are rewritten at call sites, so lists and maps stay open.

| Option | Verdict |
|---|---|
| Fork a task for each plain value | Equal values are one object, and a worker's prefetch separates the poll from the operation |
| A tag for each element | The first identity hash of each element would slow every breadth-first search |
| A fixed table of the trace that has filled each queue | Chosen. A consumer clears the entry when the queue is empty, so a request that takes its own value is unaffected |

Marking the whole request would make a service unwatched for evicting from a shared history, or for drawing from a pool of ids. So only work that nothing awaits is marked.
The first version missed a supplier: the publisher that it assembled counted as the driving request's. Such a callback's publishers now have no assembler.
