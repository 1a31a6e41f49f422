# The speed of a deep proof with its validation

## Problem

With the [validation](whole-run-validation.md), a lost write at depth 30 took 70 to 88 s to report, and an oversell had no report after 130 s. `16e159c7` took 17 to 24 s. The aim is 30 s.

## Method

A temporary patch saved the candidates of `bin/fleet verify --depth 30 --seed 1`, sampled the engine's stack 25 times per second, and logged each run with its purpose. Each build replayed the same candidates in one cold sandbox, on eight cores of a machine with a load average of 40 to 280.
So counts of runs are the measure, and seconds are proportions from one replay. [The manual](../docs/slicing.md#time-to-report) has the times from an idle machine.

## Where the time went

| Lost write: 48.8 s and 108 CPU-s | Runs | Seconds |
|---|---|---|
| Starting the slice's 7 processes, and production's order twice | 2 | 5.4 |
| References, the suspect and the oracle's experiments | 30 | 10 |
| Repetitions, beside the start of 25 further processes | 7 | 8 |
| Validation: the serial orders on cold processes | 2 | 8.5 |
| Validation: the harmful schedule, and the test for memory | 3 | 4.2 |
| Validation: the oracle's experiments | 13 | 12.4 |

A whole run has 210 to 240 steps and takes 1.4 s. Of a step, 60% is the service's own thread, 25% reading procfs and 5% the JIT compiler. The service's share is spread over interpreted code, with no hot spot.
A process costs about 1.1 CPU-s until it listens: compiling 30%, loading classes 20%, and linking lambdas and the agent's transformers 12% each.

The oversell did not stall. The oracle tested each of its metrics for being a sequence, because the result 1 or 2 occurred in some record by chance, at two whole runs each. It then probed each cache that the refused request had read.

## Changes

| Change | Own gain |
|---|---|
| One run shifts all candidate counters by 3. Only those whose new results reach changed cells are tested alone | The oversell's slice: 8 runs to 2. Its validation: 20 to none, together with the oracle without masks |
| A refusal is first probed on the contested key | 14 runs to 4 in the slice, and 12 to 4 in the validation |
| [Checkpoints that keep a time to live](bugs/checkpoint-drifts-time-to-live.md), taken in the original runs | 4 runs fewer in the slice, and 4 whole ones in the validation |
| A restored probe may omit commands on inert keys, or take an actor's path | 4 runs fewer in each |
| The steps that end together are sorted by depth. A callee's end and its caller's had raced, and the oracle then judged each repetition anew | Up to 6 runs |
| The report's run reads the stores only after a write | Its two runs: 4.4 to 2.2 s |
| The validation first judges without masks | 6 whole runs fewer for the lost write |
| The test for memory is skipped if the three runs already repeat each added decision | 2 whole runs |
| Fresh processes serve one request each in parallel before the first whole run | The excess of the cold first run, 5.7 s, to about 3 s with the warm-up |
| Processes start ahead within the job's memory limit. The slot's share of 3 to 4 GiB never had room for them | Not measured alone. The sandbox of these replays had a larger share |
| A queue whose consumer uses only inert keys does not order its publishers | `layered-debit/caller-lock`: `inconclusive` after 33 schedules, to `refuted` after 8 |
| Over eight routes make a slice, in however few processes | A cache fill among 15 hops in three processes: `inconclusive` after 63 s on cold processes, to `refuted` after 0.5 s on warm ones |

The oversell went from over 80 runs to about 40, and from 134 CPU-s after the first changes to 96.

### Why the validation is as strict

- It still runs the whole oracle on whole runs, with the same probes and the counterfactual. Only the repetitions that measure noise are left out, and only if every stub answered as its service does and no run has a generated value. The slice has then measured the noise of the proof's cells. Any other result goes to the oracle with masks.
- A warmed process is restarted unless the harmful run repeats each command, call and reply of its warm-up. No test yet fails without that restart.

## What failed

| Attempt | Result |
|---|---|
| The oracle without masks on SQL | Each row with a database's own id was a difference, and the search for diverged copies was cubic in those. One Spring validation computed for over 148 s. It now needs runs without generated values, and that search is quadratic |
| Bisecting the keys that a refused request read | 8 probes instead of 10. All hops share their code, so half of the caches looked sufficient. Removed |
| The endpoint in the key of a step that several hops of one process share | The lost write of 15 hops in three processes was reported in one run of two, against none of one without it. Not adopted on that evidence |
| Passing a validation on its three runs alone | Not built. A later request or a job may react through a sibling's key, which only the probes show |
| Ending a step at its successor's gate, without a scan | Not built. By the profile it saves about 13%, and makes determinism depend on a prediction |

## What stands in the way

- A job is serial. The oversell needs about 21 runs of the slice at 0.5 s and 7 whole ones at 1.5 s, after 3 s of starts and 5 s for the first run on cold processes. The candidate arrives about 6 s after the harm. Running the validation's first runs in a second sandbox would hide about 9 s.
- A validation at depth 30 costs about 60 CPU-s and 2.5 GiB, mostly for its starts. Two requests through different instances of each service double that.
- A correct flow with an anomaly is cleared by a search with every service, which runs twice if the clocks leave an order in doubt. `layered-debit/caller-lock` took 103 runs, 149 s and 207 CPU-s on four busy cores.
- On Spring with SQL, a lost write at depth 15 took 170 s and 228 CPU-s on eight busy cores. A step takes 13 ms, no checkpoint restores SQL rows, and the first probe starts all services, because each inserts into one table.
- With 15 hops in three processes, the lost write is now reproduced, but as an anomaly, because the run does not match the recording. Hops with the same code share their step numbers there. Another occurrence had no feasible interleaved run, perhaps because the fixed order of parallel branches contradicts the recorded order of a shared queue.
