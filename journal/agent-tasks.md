# Task boundaries and redaction

## Which submissions fork

Replay matches operations by path, so a step may be taken only where the application decides, never where timing does.
Forking at every `execute` would count the HTTP client's internal tasks and would bind a pool's lazily started thread to
the first request for ever. Forking only for application classes would miss `@Async`, whose lambda belongs to Spring. So
classes have three owners (application, framework, infrastructure), and only infrastructure does not fork. One wrong guess:
`Function.identity()` was treated as application code, but the JDK's client composes with it a timing-dependent number of
times.

For the same reason, the values event takes a branch's last step: consuming one more clock reading shifts no other path.

Wrapping the runnables of a `ThreadPoolExecutor` would break priority queues, `remove` and `afterExecute` casts. The task
travels in a weak map instead, and is bound at the worker's call of `run`.

A callback that joined a sibling (OkHttp's `enqueue`, Spring's deferred results) first left its own joiner with an inexact
label; the contract suite failed in 6 of 108 cases. A task now hands such joins on to its joiners.

## Background loops

Ending a pass at each sleep is simplest, but splits a job that sleeps between its read and its write, which is the very job
that loses updates. A pass therefore ends when an earlier site recurs after a sleep.

## Shutdown

Closing the emitter in a shutdown hook runs concurrently with the application's graceful shutdown, so the last requests
would come after the final seal. The emitter closes after all hooks have ended.

That was not enough. A fault test caught a request that wrote to Redis 50 ms after the last seal, while the JVM waited for the
acknowledgement. Declaring the time until exit a gap would void windows in every rolling deploy, and waiting for open requests
does not stop new ones. Without the agent the JVM would have halted by then, so a thread that starts a command now waits for the halt.

## Polling loops in replay

A worker that polls a `ConcurrentLinkedQueue` and sleeps never woke in the sandbox, because the host ends no sleep outside the run.
An insertion now wakes that queue's pollers. A task that polled a held-back future slept until the step limit, so after eight
sleeps with no progress it counts as blocked.

## Card numbers

The first rule accepted Visa's obsolete 13-digit length. One in ten 13-digit ids that start with 4 passes the Luhn check, so
the fleet's ids were replaced, hashed to other shards in replay, and made proofs inconclusive. Rare lengths now need grouping
or a nearby name such as `card`. Ids of 16 digits can still be hit; leaking a card is the worse fault.

Tokens are not idempotent, since a token is itself a valid card number. Redaction is therefore off in replay mode, whose
input is already redacted.
