# Blind set 6

## Method

Set 6 is a broad acceptance test for a large shop: 45 bugs, 80 correct flows and 5 accepted races, all model-labelled. It was written
without sight of the detector's source, tests, journal or `docs/harms.md`, and without running Raceproof. Its inputs were the scenario list,
the known kinds of wrong verdict, the corpus's shared code, part of one earlier flow file, and the earlier flows' names and descriptions.

| Stores | Correct | Bugs | Accepted races |
|---|---|---|---|
| Redis | 40 | 23 | 3 |
| PostgreSQL, alone or with Redis | 40 | 22 | 2 |

Most correct flows are designed so that their concurrent outcome differs from every serial order and still satisfies the invariant: sagas and
compensations, mutual aborts, expiring holds, optimistic retries with attempt logs, idempotent receivers, convergent data, load balancing,
collected garbage and soft limits. The audit checks the invariant only; it does not measure that difference.

The bugs cover partial fixes, wrong lock scope, intermediate states, write skew, stale copies, message order, jobs and several services.
Most flows have readers, and many have a downstream endpoint that charges, pays or ships on the basis of the contended data.

The draft had 47 bugs and 83 correct flows, and passed both audits. Five flows were removed before any score: two bugs that resembled
earlier ones, one contrived correct flow, and two whose label was arguable (a duplicate address, and a double payment that a job refunds).

## Audit

`corpus/verify --set 6 --audit-only` and `--serial` each ran twice on the final set, with equal counts and no audit failure.

| Label | Violating trials, concurrent | Violating trials, serial |
|---|---|---|
| Bug | 179 of 180, in all 45 flows | 4 of 532, in one flow |
| Correct | 0 of 320 | 0 of 320 |
| Accepted | 20 of 20 | 0 of 20 |

`latewatch` did harm in three of four trials. The serial violations are those of `rescheduledtimer`, in which a request races with a job.
The control keeps jobs running and exempts such bugs, so it does not validate that label.

## First score

One run at commit de3ee644 on 32 shared cores. The queue drained. **36 of 45 bugs, 25 false reports (12 `high`), 44 inconclusive findings.**
Four of the misses were refuted: see [their causes](blind-set-6-misses.md). The earlier sets had one or two false reports each, and we had taken
that for the rate on any code. They held few designs that are not serializable on purpose.

| Flows | Cause | Change |
|---|---|---|
| `counterrows`, `siblingcarts`, `sessionremnant` | A reader that merges or ignores a surplus takes no other path | For a surplus, equal answers of all probes suffice |
| `excesseviction`, `workstealing` | The report said that a write "arrives nowhere", but that write was a removal | The discarded write must store a value |
| `risingprice` | A retry with another price counted as a refusal | The answer of an accepted serial request is no refusal |
| `waitlistrepair` | "Both take the last unit", although one request added it | Both must move the number the same way |
| `outbiddeposit` | The refund's site also occurs in a serial run, for the other actor | An effect that only contention causes may compensate |
| `tenantplacement` | Two columns were alternatives | The test for a choice of target, which probes already had |
| `shortpickrefund` | Not examined | It was not reported in the next run |

Tried and reverted: requiring that the lost cell was written in the suspect run. It cleared `idleagent` only until the next rule, and lost
the model's "one code for two users", which has the same runs.

Not changed: `adoverdelivery`, `softbackpressure`, `duplicateorderreview`, `distinctusage`, `incidentgrouping`, `signingkeys`, `warmpool`, `openbatches`,
`idleagent`, `reviewerload`, `lamportnotes`, `rewoundcheckpoint`, `danglingwatcher`, `observedremove` and `regionalgossip`. Making a silent check's duplicate a
question would clear four of them, and lose duplicated favorites in a public application.

`milestoneread`, `partialimport` and `latestorderid` stay inconclusive. They read another request's unfinished state, and the oracle blames only a read that a later write makes stale.
