# Redisson: real scripts, recorded by their meaning

## Problem

Redisson implements locks and most map writes as Lua scripts. Recorded as scripts, they break three things:

- A script counts as a release of any lock on its keys, so an acquisition would never enter the locks-held digest.
- A lock's hash names a client UUID and a thread id. A pre-image would seed a holder that no sandbox thread is, and every waiter
  would block for ever.
- `RMap.put` would be an opaque update of the whole hash, and a `password` entry would escape redaction by name.

## Options

| Option | Verdict |
|---|---|
| Replace `RLock` with a lock in the sandbox host | Not built. Reentrancy, fairness and read-write rules would be ours, so a proof would be about a model |
| Record an acquisition as `SET NX PX` | Not built. A refused claim seeds a string, on which the real script fails with `WRONGTYPE` |
| Hook each lock class and tag the next command | Not built. The command may be sent later, from an event loop, or inside a batch (3.17) |
| Run the real scripts, and record commands that stand for them | Chosen |

Lock scripts are recognized by an argument that is a Java string of the form `UUID:thread`. An application's arguments pass
through a codec and arrive as buffers, so its scripts cannot match, even if they were copied from Redisson. Map scripts are
recognized by their exact text, which is the same in 3.11.6, 3.17.7 and 4.8.0.

## Where to hook

`RedisConnection.send` knows the server, but runs on an event loop whenever the pool has to connect, so step numbers would
depend on timing. `RedisExecutor.execute` runs on the caller's thread, before a connection is taken and before Redisson starts
its retry timers, which would otherwise fire at a gate. The parameter array's identity links an executor to its reply.

Redisson 4 sends `EVALSHA` first and repeats it from an event loop after `NOSCRIPT`. Such a command inherits the task and site of
the one whose completion sent it. Replay turns the script cache off, since a miss would shift the preemption indices of one run.

`tryLock` subtracts `System.currentTimeMillis` readings from its wait time, so time spent at a gate would time it out. Replaying
recorded readings was rejected: the number of attempts differs between runs, which pairs readings that do not belong together.
Those classes read the per-thread virtual clock instead.

## What failed

- Lock accesses first went to analysis like those of `SET NX`. The 13 test scenarios then gave 44 signatures, 31 of them on lock
  keys, and 36 were still queued after 70 s on two slots. A race on data has its own signature, so lock accesses now stay in the
  trace, where replay needs them, and are left out of the batch's access section.
- The oracle first saw lock accesses too. It took a failed `tryLock`, a skipped `unlock`, and a read lock's different unlock reply
  for refusals, so one request alone became a reference. Three of seven bugs were refuted. It now sees only the data.
- Every lock operation was a preemption point: 14 schedules for one locked deposit, and 42 with `isLocked` and
  `isHeldByCurrentThread`. With acquisitions alone, the locked deposit needs 6.
- Redisson 3.11 waits on Netty's promise, not on a `CompletableFuture`, so a queue delivery started only inside the next command
  and deadlocked with its gate.
- Kryo marks a string's last character with the high bit, so a card number looked like 15 digits and was not recognized.
