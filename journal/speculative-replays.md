# Replaying during the wait for a delivery

## Problem

Every deep checkout appends to an audit list. An append may be a message for a consumer that has never had one, so its collector waits 5 s for a delivery. No deep candidate was queued less than 6 s after its conflict, against 2 s for a hot row.
The wait must stay: a replay without a consumer's compensation can make a false report.

## Options

They were compared by reading the code, and only the last was built.

| Option | Why not |
|---|---|
| Queue the candidate at once, and let the worker look for deliveries before its verdict | A worker of the last release would not look. The worker would also need the collector's rules for complete windows, and a second assembly if it finds one |
| Store a provisional job, and confirm it by a second command | It changes the stored job and every transition, and a dead collector leaves a job that must expire |
| Only start the processes early | It saves the start, which is 2 to 4 s of the wait, and needs the plan anyway |
| **Replay the candidate outside the state, and match it by its bytes** | Chosen |

## Design

The collector sends a new anomaly's candidate ahead once, if it waits for nothing else, and goes on as before. The leader keeps it in memory, and leases it under a negative id that is 63 bits of its SHA-256.

| Then | The leader |
|---|---|
| A job with the same bytes is queued | Gives that job's lease to the worker |
| The worker's preview or verdict comes first | Refuses it, and the worker repeats it every 0.5 s |
| Other bytes are queued, or none in 20 s | Preempts the replay, and drops its results |
| The leader changes | Finds the queued job by the id. It skips retries and reruns, which have the same bytes and other builds |

So a result always belongs to a candidate that the collector found complete, and no rule on deliveries moved. A worker of the last release runs such a job like any other; it only loses a preview that comes too early.

## Cost

A new anomaly with an append is sent to the leader twice. A delivery in the wait costs the slot's warm processes, once for each consumer, which is known from then on. A replay that ends within the wait holds its slot until then.
