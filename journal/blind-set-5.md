# Blind set 5

## Method

Set 5 has 45 bugs, 80 correct flows and 5 accepted races, all model-labelled. It imitates open-source Spring, JPA and MyBatis
applications from general knowledge of their idioms; no flow is copied from an application or an incident report. It was written without
reading the detector, its tests or its journal, and without running Raceproof. The inputs were the corpus's shared code, one flow file of
set 4, and the names and shortened descriptions of earlier flows.

A bug is a race that any engineer would want reported. A correct flow is one whose report would make that engineer stop reading.
Many correct flows are a bug's usual fix and deliberately repeat most of its code. Others have harmless races, such as two whole-row saves
that differ only in audit columns, or a response that echoes a stale collection. Classic bug mechanisms recur from earlier sets in new code.

`Session` is a small persistence context: it loads whole rows, inserts immediately, and flushes every column of each dirty entity
immediately before the commit. `Application` adds an entity reader and paged, joined readers of children. Each flow selects its
conventions from `Option`. Limits: the SQL comes from this imitation and not from Hibernate or MyBatis; a PUT is a POST whose `user` field
carries the entity's JSON; a session token also travels in that field and not in a header.

## Audit

| Run | Bugs that violated their invariant | Correct flows that did | Accepted races that did |
|---|---|---|---|
| `corpus/verify --set 5 --audit-only`, each of three runs | 45 of 45, each in at least 2 of 4 trials | 0 of 80 | 5 of 5 |
| `corpus/verify --set 5 --serial`, one run | 0 of 45, in 12 trials each | 0 of 80 | 0 of 5 |

The first full audit failed two correct flows through mistakes in their code. `forcedversionincrement` incremented its own version, so
every flush conflicted; it now changes a timestamp. The invariant of `librarycopies` read response bodies that client workflows discard; it
now reads the table. The draft had 47 bugs, and two that closely repeated earlier flows (a loan limit and an appointment slot) were removed.

## First score

A run on 16 shared cores was stopped after ten minutes with 488 replays queued, and its verdicts were not read. The score is from the next
run, on six eight-core machines, shortly before commit 3f1b5bf6. It ended after 250 s with 60 signatures pending.
**43 of 45 bugs, 2 false reports, 7 inconclusive findings.**

| Flow | Error | Cause |
|---|---|---|
| `selectiveordernote` | False report, `low` | An operation log holds the response, with a stale column |
| `browsefootprint` | An accepted race, reported as `high` | A check that no client learns of counted as severe |
| `rolereplacement` | Inconclusive | A delete of no rows counted as omitted work |
| `hotelantijoin` | Inconclusive | `b.id IS NULL` on an outer join was taken for a filter on that table's rows |
