# Onboarding a Spring application written without knowledge of Raceproof

## The application

A gym club, written by a model before it read any of the product. Its labels are model-labelled, and its own audit saw
every race happen and no correct flow fail. It is not in this repository.

| Service | Stack | Races | Correct flows |
|---|---|---|---|
| `accounts` | Boot 2.7, MyBatis, `schema.sql`, Redis cache, JJWT with 60 s tokens | Wallet debit through Feign; stale `@Cacheable` profile | Check and insert under a unique key; login counter |
| `bookings` | Boot 3.5, JPA, Flyway, Feign, Spring Security, a payment gateway | Overbooking; double refund; voucher; `@Async` points; cron expiry against payment; a bean's field | Two pessimistic locks; `@Version` retry; conditional update; Redis lock; Caffeine fill |
| `web` (added later, not blind) | Boot 3.5, Spring Session, form login, CSRF, default `RedisTemplate` | Session cart; wishlist | Last page in the session; cached value with a timestamp |

## Scores

Each row is one run from the release archive, on a shared 32-core machine with a load average of 50 to 200. Each service
had at most 3 configuration lines, and the gateway 2.

| Run | Found | False reports | Time |
|---|---|---|---|
| First, from the documentation alone | **0 of 8** | 0 | 19 inconclusive and 20 refuted, about 3 minutes after traffic began |
| With JWT replay only | 7 of 8 | 0 | Reports 27 to 53 s after traffic began |
| With `web`, opaque credentials and Java serialization | 7 of 10 | 0 | The queue drained in 290 s |
| Final | **9 of 10** | 0 | Reports after 40 to 76 s; the queue drained in 86 s |

The miss is the race on a bean's field: process memory is not watched. Six races were then fixed in the application.
Their bundles no longer reproduced, and the other three did.

## Failures

| Failure | Cause | Fix |
|---|---|---|
| Every authenticated request got 401 | The token was scrambled, and one `credentials` value cannot stand for several users | JWT placeholders, below |
| A real race was `refuted` | One actor was rejected while the other reached the key | 401, 403 or 5xx in every serial run is `inconclusive` |
| A JWT outside a known field kept its signature (found by reading) | Redaction went by name | Recognize JWTs in any value |
| A session id was scrambled in the cookie but plain in the Redis key (found by reading) | The same | Replace a request's credentials throughout its events |
| Each POST with a session got 500 | The CSRF header was scrambled | Keep CSRF tokens |
| 24 signatures on one session key | Every endpoint writes `lastAccessedTime` | That field is no access. About 19 remain, through the attributes |
| Replays took minutes | Spring Security's unrecorded randomness looked like leaked state, so each run restarted the JVM | Control the randomness of its CSRF and BCrypt classes |
| Reports showed raw bytes | Java serialization | A stream parser that loads no class |
| The harmful write of `@Async` and `@Scheduled` methods had no site | Hibernate flushes after the method returns | Use the proxy's frame |
| A report named `booking:*` | Spring Data filters the optional side of a left join | Treat that join as inner |

## Options for JWTs

| Option | Result |
|---|---|
| Record the token | Rejected: it is a live credential |
| Sign again with a key in the catalog | Rejected: needs a key and a settings override for each service |
| Skip verification in each library | Rejected: one hook per library and version, and none for application code |
| Replace the signature, and accept the placeholder in `Mac` and `Signature` | Chosen. Only issuer discovery and the key download need library hooks |

The cost is that claims are now recorded, like request bodies. The placeholder is not all zeros, which some JDKs once
accepted as an ECDSA signature. Redacting a bearer JWT takes 1.2 to 1.4 microseconds of CPU time, and a 1,020-byte JSON
body 1.3 to 1.5 (three runs; the previous version was not timed).

For opaque credentials, a process-wide set of recent secrets was rejected: a key would change its name with the set's
content. A per-request set is deterministic, but by itself cannot cover the request that issues the token: see issued-tokens.md.

## Wrong steps

- Naming serialized keys through the JSON renderer passed its unit test and turned the Redis hook off, because the agent
  has no Jackson. A bundle rerun exposed it, as a wrong `NOT REPRODUCED`. A test now loads that code without libraries.
  A hook that turns itself off inside a sandbox still does not make the verdict `inconclusive`.
- The check for rejected requests first repeated every schedule on fresh processes, at about 9 s each.

## Not solved

The race on a bean's field. Login was `inconclusive` until [password matches were recorded](public-applications.md).
