# Onboarding public applications

## Problem

Every earlier SQL score came from code that a model wrote for the purpose. Its statements are tidier than real ones.

## Method

Six public Spring Boot applications ran with unmodified sources on MariaDB 10.11, in a network namespace. The catalog had a
command, a port and, where the application has no migrations, a schema without rows. Traffic was three to seven rounds of
ordinary requests, some sent in pairs. The expected races are model-labelled: they come from reading the handlers that this
traffic reaches. None of this code is in the repository.

| Application | Stack | Build changes |
|---|---|---|
| newbee-ltd/newbee-mall-api | Boot 2.7, MyBatis, tokens in a table | Newer Lombok |
| linlinjava/litemall | Boot 2.7, generated MyBatis, Druid, JWT | None |
| JavatoDev-com/internet-banking-concept-microservices | Three services, JPA, Flyway, Feign | Maven and Boot 3.5; no config server or registry |
| zaiyunduan123/springboot-seckill | Boot 1.5, Connector/J 5.1, Jedis, RabbitMQ | Jedis 3.10 after the first run |
| slt226/hm-dianping | Boot 2.3, MyBatis-Plus, Lettuce, Lua, RabbitMQ | None |
| abhi9720/BankingPortal-API | Boot 3.3, JPA, Spring Security | None |

macrozheng/mall did not build, because two of its dependencies were unavailable.

## Scores

| Application | Races | Proven at first | Proven now | Findings now | False reports | Inconclusive, first and last run |
|---|---|---|---|---|---|---|
| newbee-mall-api | 8 | 5 findings | 8 | 6 | 0 | 7, 0 |
| litemall | 6 | 3 | 6 | 5 | 0 | 25, 5 |
| internet-banking | 1 | 1 | 1 | 1 | 0 | 0 (one run) |
| springboot-seckill | 2 | 0 | 1 | 1 | 0 | nothing watched, 11 |
| hm-dianping | 2 | 2 | 2 | 2 | 0 | 0 (one run) |
| BankingPortal-API | 0 | 0 | 0 | 0 | 0 | 7, 0 |

Races that share a stale read are one finding, such as cancelling against cancelling, paying and shipping. The last two
applications first ran after most of the fixes. One flash-sale race, a stock counter that is reloaded from a stale row, was
labelled only after its report. The portal's account endpoints fail on their own, so only registration and login ran.

## Failures

| Failure | Cause | Fix |
|---|---|---|
| Every stock update of one shop was unwatched | JSqlParser takes a column `number` for a type. Trying each of its keywords as a name found about 30 such words, among them `uuid`, `settings` and `returns` | Quote them before parsing |
| Orders with two items were inconclusive | MyBatis's `foreach` sends several updates in one string | Treat them as a batch |
| A driver was neither watched nor counted | Connector/J 5.1 has another package | Hook it, and count connections of four unsupported drivers |
| A seeded cart had an extra line | An update counted soft-deleted rows, and their placeholders took the column's default | A row that a complete result lacks must fail that filter |
| Two counts contradicted each other | The broader one was seeded first, and an inserted row lacked its defaults | Seed the narrowest first, and read defaults from the schema |
| Every checkout was inconclusive | The order number comes from `SecureRandom`, which is not recorded, and its uniqueness check read unknown rows | Recognize a probe whose recorded value was then inserted |
| A paged list was inconclusive | Its count created placeholder rows beyond the page | Accept a result that equals the recorded one |
| An order list was inconclusive | Its `IN` list mixed recorded and new keys | Judge each value of the list |
| Two default addresses had no named harm | Clearing a flag and inserting has no read | It is a torn replacement, like deleting and refilling |
| A login never succeeded in a replay | The redacted password does not match the redacted hash | Record the match for that hash |

## Not solved

- The flash sale marks a product sold out when a buyer's optimistic retries fail, because they reread one snapshot. The
  outcome matches no serial order, but the loser knew of the conflict, so it is `inconclusive`.
- Jedis 2 is unsupported, and `doctor` says so.
- One SQL race has many signatures, because an ORM's update names its row by every identifier column. Dropping the unchanged
  ones would hide conflicts with sums over them, so they stay.
