# Journal

Each entry records one design decision or measurement: the problem, the options with their numbers, and what failed. Entries are not updated when the product changes, so
[the manual](../README.md#manual) is the reference. [`bugs/`](bugs) has a short note on each fixed or open bug, and [one table](bug-status.md) has the state of every known bug. Every tester and reviewer that an entry names is a model.

## Recording

- [Weaving: plain ASM and called advice](agent-weaving.md)
- [Task boundaries and redaction](agent-tasks.md)
- [No wrappers](agent-transparency.md)
- [One memory budget for the agent](agent-budget.md)
- [Agent overhead](agent-overhead.md)
- [Flat state and encoding once](agent-flat-state.md)
- [The cost of large bodies](agent-large-bodies.md)
- [Code sites without backtraces](call-paths.md)
- [Clocks](clocks.md)
- [Unwatched hops](unwatched-hops.md)
- [Coverage: libraries without a hook, and unrecorded writers](coverage.md)
- [The emitter's life cycle](emitter-life-cycle.md)
- [Batch format](batch-format.md)
- [Unary gRPC as HTTP exchanges](grpc.md)
- [WebClient](reactor-client.md)
- [Following requests through reactive code](reactive-contexts.md)
- [Reactive contexts: memory, CPU and queues](reactive-budget.md)
- [Message brokers in a replay](kafka.md)
- [Redisson: real scripts, recorded by their meaning](redisson.md)
- [Deliveries to scheduled jobs and subscribers](redis-consumers.md)
- [The JDBC hook](sql-hook.md)
- [SQL rows and predicates as resources](sql-resources.md)
- [The identity of a store](store-identity.md)
- [The agent's own I/O and locks](agent-own-io.md)

## Privacy

- [Redaction by words and shapes](redaction.md)
- [Faster redaction with the same results](redaction-speed.md)
- [Tokens in the request that issues them](issued-tokens.md)
- [Secrets that a slow request reveals late](event-outlines.md)
- [Bodies that redaction could not read](unread-content.md)
- [Minimizing what leaves the cluster](minimization.md)

## Collectors and analysis

- [The log and sharding](log-and-sharding.md)
- [Window completeness](completeness.md)
- [Pruning](pruning.md)
- [Late and replayed accesses](late-and-replayed-accesses.md)
- [Occurrence counts](occurrence-counts.md)
- [Overload](overload.md)
- [Acknowledgements during a failover](failover-isolation.md)
- [The backlog of assemblies](assembly-backlog.md)
- [Slow machines](slow-machines.md)
- [Zones](zones.md)
- [Scrubbing](log-scrubbing.md)
- [Evidence of death](evidence-of-death.md)
- [Reader examples](reader-examples.md)
- [Collector cost](collector-performance.md)
- [Shard layout and the collector's threads](shard-layout.md)
- [A hot row with many callers](hot-row.md)
- [Collector cost on live traffic](live-ingest.md)
- [A backlog of the analysis](analysis-backlog.md)
- [Recovery at an unchanged load](recovery.md)
- [What a map change replays](backfill.md)
- [Knowing that a message has a consumer](known-consumers.md)

## Controller

- [Controller recovery](controller-recovery.md)
- [The restores scenario](restores-under-load.md)
- [Blobs and bulk reads on the leader](controller-blobs.md)
- [Replay scheduling](replay-scheduling.md)
- [The indexed replay queue](replay-queue.md)
- [Sampling callers, and slots for new anomalies](caller-sampling.md)
- [Draining the harmless backlog, and why callers share no proof](harmless-backlog.md)
- [Replaying during the wait for a delivery](speculative-replays.md)
- [Kept candidates and report variants](kept-candidates.md)
- [Anomalies and decisions](decisions.md)
- [What a report rests on, and who has been told](report-state.md)
- [An overloaded leader](leader-overload.md)
- [A leader on one core](leader-throughput.md)
- [The identity of a cluster's history](cluster-history.md)

## Sandbox and replay

- [Choosing what to replay](replay.md)
- [Searching schedules](search.md)
- [Workflows as actors](workflows.md)
- [Thresholds from recorded comparisons](thresholds.md)
- [A second instance's identity in a rerun](instance-identity.md)
- [Sandbox isolation](sandbox-isolation.md)
- [Quiescence and virtual time](sandbox-quiescence.md)
- [Sandbox speed](sandbox-speed.md)
- [Fewer runs for a verdict](fewer-runs.md)
- [Reporting first, and the cost of a deep proof](report-first.md)
- [Where a deep job's time goes](deep-jobs.md)
- [Cheap steps, runs and starts](cheap-steps.md)
- [Redeploying into a running sandbox](sandbox-redeployment.md)
- [Services as deployed](services-as-deployed.md)
- [Seeding a private Redis from a recording](redis-seeding.md)
- [Seeding a private database](sql-seeding.md)
- [MongoDB, and what a new store needs](mongodb.md)
- [Detecting a sandbox schema that lacks a constraint](sql-constraints.md)
- [Races inside deep checkouts](deep-checkouts.md)
- [Slicing deep checkouts](slicing.md)
- [Counters whose results are used](counter-results.md)
- [Validating a proof with every service live](whole-run-validation.md)
- [The speed of a deep proof with its validation](deep-proof-speed.md)
- [Pinned builds](pinned-builds.md)
- [Guessing a token's word in a rerun](token-guesses.md)

## Verdicts

- [Reporting from a closed list of proofs](closed-proofs.md)
- [Approximate numbers](approximate-numbers.md)
- [Accepted races have the runs of bugs](accepted-races.md)
- [Verdicts under irrelevant changes](irrelevant-changes.md)
- [A repair job that could not be tested](untested-repairs.md)
- [Repairs that no replay connects with the race](later-repairs.md)
- [Stubs that depend on the order](order-dependent-stubs.md)
- [Deciding a reaction from branches](contention-branches.md)
- [The witness gate](witnessed-gate.md)
- [Which serial orders are references](reference-orders.md)
- [Checking a proof independently](checker.md)
- [Noise in outcomes](noise.md)
- [Races that stay undecided](undecided-races.md)
- [Verdicts by experiment](oracle-by-experiment.md)
- [The harm oracle of release 0.1.0](oracle-by-rules.md)

## Accuracy

- [A fleet whose harm is known without the detector](fleet.md)
- [A corpus of live flows](corpus.md)
- [Blind flows](blind-flows.md)
- [Blind set 1: first score](blind-set-1.md)
- [Blind set 2](blind-set-2.md)
- [Blind set 3](blind-set-3.md)
- [Blind set 4](blind-set-4.md)
- [Blind set 5](blind-set-5.md)
- [Blind set 6](blind-set-6.md)
- [Wrong refutations in blind set 6](blind-set-6-misses.md)
- [Blind set 7](blind-set-7.md)
- [Blind set 8](blind-set-8.md)
- [Blind set 9](blind-set-9.md)
- [First scores of fresh flows](fresh-flows.md)
- [Onboarding public applications](public-applications.md)
- [A second set of public applications](public-applications-2.md)
- [A third set of public applications](public-applications-3.md)
- [Rerunning thirteen public applications](public-applications-rerun.md)
- [Onboarding a Spring application written without knowledge of Raceproof](spring-onboarding.md)
- [First use](first-use.md)

## Measurements and checks

- [Baseline](baseline.md)
- [Measurements before release 0.1.0](measurements-0.1.0.md)
- [Replay from images](images.md)
- [Scale](scale.md)
- [Earlier runs on many machines](scale-measurements.md)
- [The peak on live services](peak.md)
- [The first peak's measurements](first-peak-measurements.md)
- [The second peak's measurements](second-peak-measurements.md)
- [The fourth peak's measurements](fourth-peak-measurements.md)
- [Where the time goes](where-time-goes.md)
- [Checks after the last fixes](final-checks.md)
- [Checking the promises on real processes](fault-testing.md)
- [Recorded requests under faults, at 06eb342d](recorded-requests.md)
- [An independent check of the agent](agent-independent-check.md)
- [What is promised, and what the fault test checks](promise-list.md)
- [Independent check of the changes since 3e4ec1ee](independent-checks.md)
- [Review of changed tests](test-review.md)
- Reviews of the tests that changed after 16e159c7: [the agent](review-of-agent-tests.md), [the controller](review-of-controller-tests.md) and [verdicts](review-of-verdict-tests.md)
- [Review of sampled classes and order-dependent stubs](review-of-sampling-and-stubs.md)
- [Review of the tests that changed with the speed work and the report state](review-of-speed-and-report-tests.md)
- [Review of the tests that changed after a593721b, and of the oracle's new rules](review-of-changed-tests.md)
- [The testers' first cases on one build](all-finds-on-one-build.md)
- [Upgrades from the four releases](release-upgrades.md)
- [One pool for all tests](test-pool.md)
- [One script starts every store](store-script.md)
- [Known bugs without an entry of their own](remaining-rows.md)
- [The state of every known bug](bug-status.md)
