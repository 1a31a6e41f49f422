# Message brokers in a replay

## Problem

A replay must decide when each message reaches its consumer, and must never choose an order that the broker forbids. A
wrong order is a false report. The services must also start, and they contact the broker while doing so.

## Options

| Option | For | Against | Decision |
|---|---|---|---|
| A real private Kafka broker | Every client call works | Another JVM in each sandbox. Prefetch, linger and group joins run on real timers, which quiescence detection cannot see. Logs and offsets need a reset before every run | Not built |
| A wire-level Kafka stub in the host | Independent of client internals | About 20 request types, and the same timers in the client | Not built |
| Answer the client's calls in the agent | No timers and no server; one delivery for each poll | A short list of client methods to answer | Chosen for Kafka |
| A RabbitMQ `FrameHandler` in the agent | No socket | `FrameHandler`, `Frame` and `AMQCommand` all changed between 5.7 and 5.38 | Dropped after comparing the signatures |
| A stateless AMQP responder in the host, with deliveries made by the agent | The wire format is stable, and the hook needs only `Channel`'s public methods | No dead-lettering or expiry | Chosen for RabbitMQ |

The first two were rejected by argument, not by measurement. Unlike a database, a broker computes nothing that a verdict
depends on except order, and the recording holds that: partition, offset, queue and consumer.

## Decisions

- **Delivery boundaries.** A plain loop's delivery starts when iteration reaches a record. That is wrong under Spring
  Kafka, whose source shows the container iterating the records for commits, and its error path draining the iterator.
  Spring's deliveries therefore start at the listener invocation, and iteration counts only if application code polled.
- **A retry is a publish.** `seek` and a requeueing `basicNack` are recorded as publishing the message again, at the head
  of its queue. Without this, a listener that throws until the write arrives looks like one that fails for good.
- **Transactions publish at the commit.** Otherwise "send, write, commit" looks like a publish before the write.
- **The cluster's address is not in the message id.** Producers and consumers often list different bootstrap servers.
- **Positions and headers are seed hints.** Offsets and tracing headers differ between equivalent runs.

## What failed

- The first Spring run turned the whole Kafka hook off. Code for admin responses, compiled against 3.9, linked an internal
  class that 4.4 has moved, and record mode loaded that code too. It is now a class that only replay mode loads, and it
  calls `Collection.add`.
- A service that waits for its first poll to return never started, because a manually assigned consumer's first poll
  waited at its gate. The first poll of every subscription now returns at once.
- The usual fix for a Kafka ordering bug is in the publisher, but the bundle's actors are the two deliveries, so a rerun
  could never pass. A rerun that still finds the harm now runs the publishers, and repeats the search with both records on
  one partition if they now share a key.

## Results

All scenarios were written with knowledge of the detector, so these are not blind scores.

| Application | Bugs found | Twins reported |
|---|---|---|
| `KafkaReplayIT`, kafka-clients 3.1.2 and 4.4.0 | 4 of 4 | 0 of 4 |
| `RabbitReplayIT`, amqp-client 5.7.3 and 5.25.0 | 4 of 4 | 0 of 4 |
| Spring shop on Boot 4.2, and its fixed build | 3 of 3 | 0 of 3 |
| The shop on Boot 3.5, plus a batch listener and a listener that throws to retry (not committed) | 4 of 4 | 0 of 1 |
| The shop plus `@RabbitListener`s: concurrent, single, and throwing to retry (not committed) | 4 of 4 | 0 of 2 |

In the shop's first complete run, its three reports were confirmed 15, 23 and 25 s after their first occurrences, from
cold sandboxes on a shared 32-core machine with a load average above 90.
