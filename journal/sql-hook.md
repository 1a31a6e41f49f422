# The JDBC hook

## Where to hook

| Option | Verdict |
|---|---|
| Advice on each driver's statement classes | Dozens of setters and execute methods per driver and version, which call each other |
| The wire protocol | TLS hides it, and it has no code site |
| A proxy around what `Driver.connect` returns | Chosen: one implementation for all drivers, below every pool and ORM |

Wrong guess: that `Driver.connect` returns `java.sql.Connection` everywhere. MariaDB's 3.x and 4.0 drivers return their
own class, so the hook sits on the compiler's bridge method, and `MariaDbDataSource` bypasses it. 4.0 also moved the
method to a superclass and requires TLS by default.

## Result sets

Recording rows as the application reads them would complete a query's event after whatever the loop's body does, and
so misplace the read. Forcing scrollable result sets would turn streaming off and could exhaust the service's heap.
All three drivers buffer a result unless told to stream it, so the hook reads the buffered rows at once and rewinds them
through a driver member. It rewinds once before reading: on a version where that fails, nothing has been consumed.

## Parsing

Literals are replaced by slots before the cache lookup, so concatenated SQL is parsed once and its literals are redacted
like parameters. A background thread parses, and the first execution waits for it for at most 200 ms.

## Cost

Process CPU per transaction (query of one row, update, commit) on PostgreSQL over loopback, JDK 17, after 40,000 warm-up
transactions, alternating runs. No collector was listening, so transmission is left out and most events were dropped
after classification. The load average was near 100 on 32 cores, which the first series shows.

| Version | Without the agent, µs | With it, µs |
|---|---|---|
| First | 56, 79, 53 | 381, 288, 193 (the last one under a profiler) |
| After three changes | 51, 59, 50 | 97, 96, 88 |

Of 166 profile samples in the hook, 24 were a regular expression in key pattern inference, 19 parsed and reformatted
timestamps, and 36 classified statements, commits twice. The three were changed together, and the noise is too large
to divide the gain among them.

## Moving the work off the request's thread

The hook redacted and encoded each statement on the request's thread, and classified it twice: before execution, for the keys
that hold windows open, and after it. Those keys are now computed only on demand, and the rest runs on the emitter's thread.

In one run of `bin/bench stacks --compare`, with five alternating rounds at a load average near 130, the added CPU on
PostgreSQL fell from 280 to 190 µs. The same run showed 180 and 90 µs on gRPC, whose code had not changed, so it does not
prove the gain. Profiles of two different services agree with it: classification took 47 µs beside a bare 530 before, and 1.2%
of all samples after. Copying fields character by character was then the largest part, at 2.5%, and got a fast path that
was not timed alone. Later runs gave 100 and 150 µs.
