# MongoDB, and what a new store needs

## What a store needed

Sixteen files in analysis, the collector, the emitter, the protocol, replay, the oracle and the checker compared a protocol with a store's or broker's constant. Each meant one of three
things, which are now traits of `Protocol`: a key-value store, a database with filters and snapshots, or a broker. Drivers recognize their own clients' first bytes.
MongoDB then needed no change in the oracle or the checker.

Hooks stay a list, with one line each. `ServiceLoader` would search the service's class path before `main`, and all hooks ship in one jar anyway. It was not measured.
Redaction and `SentValues` still switch on the protocol, because the agent's jar has no drivers, and the router still serves AMQP itself.

## Where to hook

| Option | Verdict |
|---|---|
| A `CommandListener` | It must be added to the service's settings, and makes the driver decode on the request's thread |
| `MongoCollection` | Many overloads, and objects instead of bytes |
| The connection's encoded message, before compression | Chosen: the methods' names are the same from 4.2 to 5.15, and the request's thread only copies bytes |

The recorded form is JSON with type tags, so redaction, scrubbing and comparison work unchanged once operators pass their field's name on. The codec is our own, and is tested against the driver's bytes.

A lost earlier attempt cost 340 µs per request, by an unknown method. This one added 222 ± 13 µs to 393 µs in one run of `bin/bench stacks --stacks MONGODB --no-report --forks 1 --rate 800 --rounds 8`,
on five shared cores at a load average of about 70, with the JIT compiler still active and a profiler attached for part of it. The emitter's thread took 131 µs of that. Of its 64 samples, 35 built MongoDB's events,
and 19 of those decoded replies and redacted. Each data part is encoded twice, for redaction and for the event. There is no figure from an idle machine.

## Seeding and indexes

SQL seeds placeholders and tests whether they matter. Here an unknown field is absent, and a run that depends on it is inconclusive. So a guarded `$inc` of a stock that nobody read is
neither reported nor cleared.

Reading indexes through the service's client would take a pooled connection and show in its listeners. A second client would log and open monitors. The agent instead has the client's connection factory make one bare connection.

## Failures and wrong guesses

| Guess | What happened |
|---|---|
| A transaction's writes can be recorded at their statements, without state | A lost update stayed an anomaly, because production's commit had no write. They now belong to the commit |
| A doubt in a serial run keeps two unindexed upserts undecided | They were `refuted`. They now count as commands that the server may interleave |
| `mongod` runs in the sandbox as it is | TCMalloc aborts without `/sys/devices/system/cpu/possible` |
| The indexes are known by a process's first write | On a cold, busy JVM the read took over 500 ms. Such a race is inconclusive |

A plain write waits for an open transaction by retrying on a timer, which no schedule controls. The sandbox tries the write in a transaction of its own, and keeps the gate closed on a conflict.

An element lost from an array was only an anomaly in a trial, where it did not come from the request. A lock document was refuted correctly. Neither is in the suite.

## ali-bouali/microservices-full-code

Commit 483c632 ran unmodified, with its gateway, configuration server and Eureka, and six services under the agent. Without the agent, serial pairs did no harm, 5 of 8 concurrent orders oversold
a product in PostgreSQL, and 6 of 8 concurrent edits lost a customer's field in MongoDB. These labels are model-labelled.

At first neither replay ended in minutes, and not for lack of CPU. A request starts Zipkin's flusher thread, which stayed in its trace, so the sandbox replaced every service after each run: about 14 s a run.
Zipkin is now infrastructure. One run then gave:

| Race | Verdict |
|---|---|
| The customer's field | `confirmed` as a lost write, about 70 s after the first harm, in 69 runs |
| The stock | The first replay was `inconclusive`. Its slice lacked a complete request body, and with all five services no Kafka consumer polled. Neither cause was established |

In one of three runs under the agent, the gateway answered one serial `PUT` with 500, after its connection closed while it sent the body. The only run without the agent had no such failure.
The same exception was [later provoked without the agent](bugs/gateway-premature-close.md).

## A refused index read

One run of `MongoClientIT` counted the indexes of its collection as unreadable. Its application drops that collection about a second after the first write, and a cold schema reader can take as long.
A drop between `listCollections` and `listIndexes` would give that result. The cause is inferred, since the driver's error was not kept. A refused read is now repeated once.
