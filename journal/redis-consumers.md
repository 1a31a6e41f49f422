# Deliveries to scheduled jobs and subscribers

## Problem

Ordering harms need a delivery that is linked to its publish. Only consumer loops had one, so the same bugs were missed behind a
scheduled `LPOP` and behind a Pub/Sub subscriber.

## Scheduled jobs

| Option | Verdict |
|---|---|
| Keep the job as the actor, and link its pop to the publish | Not built. With two messages seeded, the second job run pops the first message when it runs alone |
| Treat every pop in a job as a poll | Not built. A job that takes a lock before popping would be replayed without it, which is a false report. A job that gathers a batch would lose the lost updates that are found today |
| Poll only in a job that does nothing else | Chosen |

A job counts as a consumer until one of its runs shows otherwise. A fresh process has not seen those runs, so in replay the engine
decides, through the trace id with which it admits the job. A loop may stay parked at its poll, but a job may not, since Spring's
scheduler has one thread. The engine therefore starts the job when a message waits, and answers its next poll with nothing.

## Subscribers

Holding `PUBLISH` back in the proxy would fit the poll model, but unwatched subscribers, such as cache invalidation, would stop
receiving messages, and a stale local cache can look like a race. So the private server delivers at once, and each copy waits at the
agent's delivery gate. Repeating a recorded message reaches every instance; the extra copies are discarded there.

## Result

Five bugs and nine correct handlers, each behind an in-process queue, a scheduled job and a subscriber: 15 of 15 bugs were proven,
and none of the 27 correct flows was reported. The flows are model-labelled, and were known while this was built.

The in-process queue had failed for another reason: `queue::add` was rewritten only if the receiver's static type equalled the
replacement's parameter. Method references now go through an added static method, which also covers `random::nextInt`,
`LocalDate::now` and `Date::new`.
