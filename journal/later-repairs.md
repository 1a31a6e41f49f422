# Repairs that no replay connects with the race

## The problem

A report says that its harm lasts. The oracle tests that against jobs and readers, by running their recorded examples. A model tester then
showed seven correct flows whose repair is neither: a consumer behind an outbox, a change feed or a delay queue, an endpoint that an outside
scheduler calls, and a gateway without the agent that releases a unit. All seven were reported and posted, two as `high`. Production had the
right value seconds later, and the collectors' logs had the write.

## Options

| Option | Result |
|---|---|
| Keep examples of blind writers, and run them as probes | Rejected by reading. A probe starts the writer after every run, so any endpoint that evicts a key would "repair" it. `INCR` already counts as a read, so the two compensations were probes, and showed no reaction: they add one after a serial order too. What is missing is the cause, which runs through code without the agent |
| Treat any known blind writer as an untested repair | Rejected by reading. An administrator's eviction or a cancellation endpoint would hide every stale cache and oversell of its keys for good |
| Treat any later write of the key as a repair | Rejected by reading. A busy key always has one |
| Mark the proof unwitnessed, and replay it after `max_staleness` | Rejected by reading. It costs a second replay, shows an anomaly that then becomes a report, and loses the logs if the queue is long |
| Let examples name the writers that *could* undo the harm, and let production's logs say whether one did | Chosen |

The examples keep the search rare and narrow: most proofs have no such writer, and cost one query. The logs keep it honest: the same writer
hides only the occurrences that it followed. The search reads all batches of the writer's service, but decodes only those of the traces whose access records write the key.

A shared service can have hundreds of callers, so a writer's site ignores its root endpoint, apart from whether a message starts it and whether it
subtracts. A line of code thus has at most four examples, and an endpoint one lookup. The leader keeps the examples of a key pattern for 30 s.

## Waiting

A proof is ready seconds after its race, and a repair may come later. The worker therefore frees the slot, keeps the lease and repeats the
search, as it does for schema changes. The finding stays `pending`.

| Known | Wait | Why |
|---|---|---|
| A consumer, or a request that picks its own keys | 64 s after the race, or `max_staleness` and 4 s | Nothing bounds its delay |
| A job that reads what the race wrote, and publishes | The same | A compensation runs for the first time after the first race, so it has no example yet |
| Only requests that name the entity | 9 s | A caller compensates at once. Waiting a minute would delay every oversell of a shop with a cancellation endpoint. The report is replayed again after `max_staleness` |

The logs last 105 s, and a queue can be longer. The leader's search for refunds therefore also searches these writes, and stores them in the same
records, each with a route hash of its own. Neither the state's format nor the examples' changes. If nobody searched in time, the proof is unwitnessed.

## Wrong guess

I first took the missing examples for the whole cause, as the tester did. That explains the evictions and the recounts, but not the compensations.

The first filter decoded only the batches whose access records had the key. A slow request, such as a recount of many accounts, sends those records
early and its events later, so its repair would have been missed. I found that by reading, and the filter now follows the trace.

## Results

Each case is one run, on four cores of a shared machine.

| Check | Before | After |
|---|---|---|
| The seven cases, and `queued-locked` | Reported; four were run again here | Anomalies that name the repair, and no post |
| `unrelated-evict`: the consumer exists, but does not run for the raced key | Not run | Reported |
| The 116 bugs of corpus sets 1 to 6 whose recorded trials have a proof, run live | Not run | 114 confirmed |

The other two are anomalies for reasons that this change does not give: `declineoverwrite` for a stub's different replies, and `snapshotundo` for an order that production's
record did not show. That run preceded the trace filter and the limit on callers.

## What remains

- A compensation that leaves the harmed key alone, such as a consumer that only cancels the losing order, is not seen.
- A single-use thing that a consumer releases is not seen, because its mark has no amount.
- A cancellation of another order looks like a compensation, so that occurrence is only an anomaly.
- A repairer that has no example yet is not awaited. [Lost and late events](bugs/repair-in-a-gap.md) count only for a known one.
