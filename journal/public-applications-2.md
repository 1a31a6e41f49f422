# A second set of public applications

## Method

Seven more Spring Boot applications ran with unmodified sources. Each race was first reproduced without the agent, by paired requests and an audit of
the store or of a read endpoint; the audits are model-labelled. The traffic also called the read endpoints. The catalog had commands, ports and one schema,
and no declaration. The detector's source was not read before the first score. The machine was overloaded, so times say little.

| Application | Stack | Changes |
|---|---|---|
| zhulinn/SpringBoot-Angular7-Online-Shopping-Store | JPA, JWT, PostgreSQL | Boot 2.2.5 for a snapshot; newer Lombok |
| qqxx6661/miaosha | MyBatis, Redis, RabbitMQ | Queues declared beforehand |
| kartik1502/Spring-Boot-Microservices-Banking-Application | Four services, Feign, Eureka | A mock for the user service, which needs Keycloak |
| Java-Techie-jt/saga-choreography | Three services, Kafka, two seat instances | Java 17 |
| ckfonseca/saga-pattern-example | Three services, five groups on one Kafka topic, two payment instances | None |
| Adnan530/mini-ecommerce | Three services, RabbitMQ, `@Cacheable`, two inventory instances | Queues declared beforehand |
| Sirajuddin135/E-Commerce-Application | JPA with eager collections, JWT | Extra Maven repositories removed |

## First scores

No audited race ended as only `refuted` or `benign`, and no report was false. The goal of 90% was missed in both rounds.

| Application | Commit | Races | Found | Inconclusive | Never replayed | Found after the fixes |
|---|---|---|---|---|---|---|
| Online-Shopping-Store | afcb92d | 7 | 6 | 0 | 1 | The missed one, but see below |
| miaosha | afcb92d | 3 | 2 | 1 | 0 | Not fixed |
| Banking | afcb92d | 6 | 0 | 6, of which 1 was still pending | 0 | 4; the other two were not rerun after their fix |
| saga-choreography | afcb92d | 1 | 0 | 1 | 0 | 1 |
| **First round** | | **17** | **8** | **8** | **1** | |
| saga-pattern-example | About 90b87fde | 2 | 1 | 1 | 0 | |
| mini-ecommerce | a993839 with the agent and plan fixes | 2 | 1 | 1 | 0 | |
| E-Commerce-Application | About 90b87fde | 5 | 3 | 2, with 24 signatures pending | 0 | |
| **Second round** | | **9** | **5** | **4** | **0** | |

The first and last applications of the second round were recorded on the middle one's build. They confirmed nothing in four minutes at a load of 220, and their
queues were resumed on the later build. Two races occurred only under the agent and are not counted: a deleted product that stays cached (inconclusive) and a
lost stock update between two additions to carts (not reported). The flash sale's report includes its delayed double delete, which never did harm live; it needs a
reader that stalls for a second.

## Fixed

| Failure | Cause | Fix |
|---|---|---|
| Feign calls gave 500 | Services that start together record an empty registry | In a replay, the load balancer gets a stand-in instance. Recording later replies was rejected, because Eureka sends deltas on another path |
| Account creation still gave 500 | Spring peeks at a body with `mark` and `reset`, so the stub's reply began with `{{` | Track the stream's position |
| Two buyers' lost stock update was never replayed | A commit has over eight patterns, so all its tables shared one signature, which a double checkout closed | SQL patterns are not merged. This adds signatures; one per table would be better, but shards see only hashes |
| A double booking was inconclusive | Only a refusal reads the publisher's row, by a random code, and production refused nothing | Replay with the publishers, and test whether the key is random. The first version required a write of the same key, but inserts resolve only to recorded predicates |
| A job took over 240 s | Hibernate 5's `@UpdateTimestamp` read the real clock, which looked like leaked state. The first guess was a deadlock | Virtualize that clock |

## Not solved

- The oracle leaves three harms undecided: a one-per-user check whose consumer orders 10 s later, a `@Cacheable` entry that is refilled after its eviction,
  and a seat that two consumers overwrite with their random codes. The committed seat flow first had that last form; it now counts free seats.
- A witness on an eagerly loaded table shows only another table's harm. Each schedule is judged and then skipped, about 60 times, until the job times out.
- With five consumer groups, two payments never overlapped in 154 schedules. A candidate keeps four deliveries of a message, and the log shows the fifth on the other
  actor's partition, which is the likely cause. Because of this, the publishers' plan refutes only with all deliveries recorded. Forbidding every
  refutation left the seat flow's correct twin undecided.
- In the store's second run, one job on the duplicated cart line was inconclusive, and that race had no report of its own when the run was stopped.
