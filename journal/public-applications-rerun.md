# Rerunning thirteen public applications

## Problem

The [first six](public-applications.md) applications had not run since the oracle was replaced, and the [next seven](public-applications-2.md) had open misses.

## Method

Sources were unmodified, with the build changes of the earlier entries and no declarations. The traffic was written anew: pairs of requests, the read endpoints, and a
model-labelled audit of each pair. A race counts if it did harm in some run under the agent, so the totals differ from the earlier ones. Each cell is one run on 16 shared
cores at a load average of 40 to 120. The last scores follow fixes that these applications prompted, and are not blind.

| Application | Races | Found at `79ac6e69` | Found last | Commit | Seconds to the reports | Undecided findings |
|---|---|---|---|---|---|---|
| newbee-mall-api | 8 | 5 | 8 | `10ecb0bc` | 15 to 45 | 0 |
| litemall | 5 | 3 | 5 | `9df87f62` | 41 to 56 | 1 |
| internet-banking | 1 | 1 | 1 | `10ecb0bc` | 47 | 0 |
| springboot-seckill | 2 | 0 | 0 | `10ecb0bc` | | 2 |
| hm-dianping | 2 | 2, in 3 reports | 2 | Just before `56cfe757` | 31, 47 | 0 |
| BankingPortal-API | 0 | 0 | 0 | `10ecb0bc` | | 0 |
| Online-Shopping-Store | 7 | 6 | 7 | Just before `56cfe757` | 38 to 80 | 0 |
| miaosha | 3 | 2 | 3 | `9df87f62` | 24 to 33 | 0 |
| Banking | 6 | 6 | 6 | `9df87f62` | 40 to 68 | 0 |
| saga-choreography | 1 | 1 | 1 | `9df87f62` | 100 | 1 |
| saga-pattern-example | 2 | 2 | 2 | `56cfe757` | 49, 59 | 5 |
| mini-ecommerce | 3 | 3 | 3 | `56cfe757` | 28 to 34 | 0 |
| E-Commerce-Application | 6 | 5 | 6 | Just before `56cfe757` | 38 to 161 | 0 |
| **All** | **46** | **36** | **44** | | | **9** |

No report was false, by the audits and a reading of the handlers.

At first, repeated proofs and process starts dominated the time. The one bug of internet-banking took 17 confirming jobs and 36 starts. In E-Commerce-Application,
2,322 of 2,762 job-seconds ended as inconclusive, mostly on sibling keys of a race that another key shows.

## Causes outside the oracle

| Failure | Cause | Fix |
|---|---|---|
| The checker rejected proofs on tables with `DEFAULT CURRENT_TIMESTAMP` | MySQL's statement clock had never worked. The gate connection drops an operation's response, which held the time, and the agent ignored the syntax error. The test bypassed that connection | Send the statement as the request, and test through the codec |
| After that fix, Flyway failed in every MySQL sandbox | The clock stood at 1970 until the first reset. Only one application migrates, and it was rerun an hour later | Start at the real time |
| A double checkout did no harm in 160 schedules | Two cart lines made the request repeat one query, which was taken for a spin wait. The serial references then interleaved, and held the harm themselves. The first guess was a false quiescence under load, but the order was the same in every run | A loop that production left with an unchanged result is no spin. Allowing any few repeats was rejected, because a correct retry loop would give up |
| Probes failed on a duplicate key | A reader's token row, rebound to the actor's token, collided with the actor's row | The actor's row wins |
| A user's roles were unknown | A join with the parent table kept the scan from counting as complete | A `NOT NULL` foreign key always matches |

## Not solved

- The flash sale's loser makes no order and marks the product sold out. The oracle leaves that undecided.
- Its reloaded stock counter exceeds the job's 240 s. The service remembers sold-out products, so each run needs a fresh process, at 10 s under this load. The release proved it.
- In one of four runs, newbee's race for the last unit was proven but appeared in no report. It shares a signature with a double submission.
- Five consumer groups on one topic exceed a candidate's 24 linked traces.
- Start-up code on the main thread gives an `incomplete` finding, because its trace lacks a root entry.
- saga-choreography takes the time in milliseconds as a row's id. Collisions were not audited, and are inconclusive.
