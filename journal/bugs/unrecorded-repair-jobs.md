# A repair that the agent saw but did not record

- **Found by:** a model tester, with two correct services (connectors-3 and connectors-4).
- **How it showed:** a cached total lost a refresh, and a job recomputed it within 2 s. The race was `confirmed` if that job was a
  `Flux.interval`, or an aggregation with `$merge`.
- **Cause:** a proof learns of jobs from their recorded writes. The operations of a subscription outside any request were only counted, and a
  command without a model had no write access. No known job was taken for no job.
- **Fix:** each such write now leaves a job's example with an access to its keys, which makes a race on them an untested repair.
  - A callback of a subscription that the application declared is a job of its own. The sandbox refuses to start it at once, instead of
    killing the service, which had made the race `inconclusive`.
  - `$merge`, `$out`, `mapReduce`, `bulkWrite`, `renameCollection`, `drop` and writes that redaction cannot inspect write `collection:*` of their targets.
  - An unparsed SQL statement writes `table:*` of each target that its text names.
- **Rejected:** an alert that makes the service unwatched, which would cost every report in it. One trace for a whole tick, because its
  operations run on several threads and would have become concurrent tasks that race with each other.
- **Tests:** `BackgroundSubscriptionTest`, `WriteTargetsTest`, `MongoClientIT` and `SqlClassifierTest`.
- **Cost:** two events for each callback of such a subscription, and an `inconclusive` finding for a conflict of which it is one side.
  A subscription of start-up code that seeds a store for over 3 s counts as a job too.
- **Still unknown:** what a stored routine or `COPY` writes.
