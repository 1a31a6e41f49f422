# Quiescence and virtual time

## Problem

After releasing one step, the engine must know that everything it caused has happened. A task that has not reached a gate
may be slow, or blocked behind a gated task. A wrong guess either misses a schedule or makes a rerun differ.

## Options

| Option | Verdict |
|---|---|
| Wait a fixed time | Rejected without building: slow when right, and wrong on a busy machine |
| Count tasks in the agent and read `Thread.getState` | Rejected without building: it needs a hook for every hand-off in every library, a thread in a socket read is `RUNNABLE`, and it can't see a database's lock wait |
| Read the kernel's thread states for the whole sandbox | Chosen |

A scan reads each thread's wait channel, then each thread's scheduler counters. All waiting, with no counter changed since
before the scan, means that all waited at once. Reads through open files in a tight loop cost: `schedstat` 1.4 µs, `wchan`
2.3 µs, `stat` 5.2 µs, `status` 13.7 µs.

## What makes an idle-looking sandbox busy

| Cause | Found by | Remedy |
|---|---|---|
| Nagle's algorithm holds a body until a delayed ACK | Reasoning | The agent sets `TCP_NODELAY` on every socket |
| The VM thread sleeps between polls of a safepoint | Reasoning | `nanosleep` in a JVM counts as running |
| A thread's id is allocated before procfs lists it, so a cached listing could miss it for good | Review, after a test failed intermittently | Only a scan that ends in quiescence validates the listing |
| A JIT compiler thread is running | The test still failed at a load average of 108 | Compiler threads are scanned too. The wrong guess was that no Java thread waits for them; the likely link is a VM lock that class loading needs. Afterwards 14 of 14 passed at a load average of 167 |
| A library calls `Thread.sleep` in a request | An unanswered request in a fault test | Sleeps in all classes are virtual inside a trace |

## Virtual timeouts

One frozen clock for the whole JVM would also stop the schedulers that libraries need. Each timed wait in
`java.util.concurrent` compares readings of one thread only, so inside a trace each thread gets its own clock, and
expiring a timeout advances that one. Rewriting two calls (`nanoTime`, `parkNanos`) covers every lock, queue and future.

A delayed task may be a back-off or a library's way to enforce a timeout. It counts as a timeout while the task that
scheduled it has a command or call at a gate, and as a sleep otherwise.

To time a call out, the router sends a reserved status, which the agent turns into the client's own timeout exception.
The JDK client then abandoned the connection without closing it. After 77 reruns of a retry bug the host had 804 router
threads, and reruns had slowed to over 4 s on average. The router now closes such connections.

## Step numbers that depended on timing

The same request reached its second call at step 9 in one run and step 7 in the next. The JDK HTTP client composes
futures with `Function.identity()`, more often on a new connection, and each counted as an application fork. Recorded
values are found by step path, so this could have lost them. The identity function no longer forks.
