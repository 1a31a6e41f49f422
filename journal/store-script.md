# One script starts every store

## Problem

Eleven files in Python, Java and shell started PostgreSQL, six MariaDB, six RabbitMQ and four Kafka, and over thirty lines started Redis. The fix for a [shared `tmpdir`](bugs/shared-tmpdir.md) had to be made in five places.
The copies found the programs in several ways, and avoided root in three.

## Options

| Option | Result |
|---|---|
| A library for each language | Three copies remain, and four with the fleet, which may depend on no other module |
| The sandbox's servers everywhere | They choose their own port and options. The cases need replicas, poolers and fixed ports, and also test older releases |
| **One script that initializes the data and then `exec`s the server** | Chosen. The caller's process is the server, so each harness keeps its signals, logs and readiness checks |

The change removed 567 lines and added 370. Four harnesses also share their process control now, in `cases/support`.

## What changed for a case

- As root, PostgreSQL runs in a user namespace instead of as `nobody`, so its directory needs no other owner.
- Every SQL server allows 500 connections. Every MariaDB has the account `root@127.0.0.1` and no anonymous one, and does not flush at commit. No case tests these. `incidents` keeps `fsync` on.
- Kafka always runs on C1 with a 768 MiB heap, also in `bin/bench stacks`.
- Waits for a server now include its initialization.

## Left alone

`examples/spring-shop` embeds its Kafka broker, and the ingest benchmark configures its own Kafka cluster. The harnesses still start clusters and describe flows each in their own way.
A search for repeated runs of eight lines in the tests found eight pairs. Two shared logic and were merged. The others are constructor arguments, interface stubs and similar assertions or fixtures.
