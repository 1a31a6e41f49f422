# Validating a report with every service live

## Problem

A slice answers most calls from one recording. Those replies are right for production's order, which is the harmful one, and may be wrong in the serial orders on which a proof also rests.
[Earlier fixes](order-dependent-stubs.md) guessed from the recording which stubs depend on the order. An hour of testing found [five more designs](bugs/stubs-decide-a-proof.md) that the guesses missed, beside three known ones.

## Options

| Option | Result |
|---|---|
| One more rule for each design | Rejected. That is how the known ones came about |
| Validate only the harmful schedule | Rejected. Its stubs are the right ones |
| Start the search again with every service, so that the whole runs are the proof | Rejected without a measurement. It needs a second round of starts, makes each minimization trial a whole run, and fills the report's schedule with every service's counters |
| Keep the cut below a long chain, and validate it afterwards | Rejected. Its bundle lacks the callers that a rerun needs, and its probes lack the readers' callers |
| Compare the whole runs with the slice's | Rejected. A sibling can react inside itself, with the same reply |
| Let the oracle judge the whole runs, and require the same proof | Chosen. The stored proof stays the slice's, so the validation can only veto |

## What went wrong on the way

- The harmful schedule was first carried over by counting operations, and aligned in up to three runs. A queue's consumer adds operations at varying points, so a true oversell was vetoed. The schedule now switches actors after named steps.
- At depth 30 a true oversell was still vetoed, because its schedule ended like a serial order. The likely cause is a switch after a step that the whole run lacks or reaches later, such as a cache fill. Only steps on coupled keys and outside calls now end a segment.
- A strict check that warm processes repeat their steps would take any sibling's in-memory cache for leaked state, and restart every service for every run. The check now compares only writes, calls other than reads, and replies.
- A warm sibling that has granted a claim in memory repeats that in every order, like a stub. If its stub told the requests apart, each serial order therefore runs again on fresh processes.
- A read that a sibling had cached is missing from the race's traces. The veto names it, so that the worker fetches it and replays again.
- A job at depth 15 took 195 s of its 240 s on four busy cores, so the timeout now grows with the number of services.

## Cost

### Depth 30, on a machine of its own

`bin/fleet verify --depth 30 --seed 1 --seconds 8 --timeout 130`, with the four flows of [slicing.md](../docs/slicing.md#time-to-report) and `RACEPROOF_SANDBOX_LOG=jobs`, under a limit of 185 s for each run.
`16e159c7` and `67d68a61` alternated three times, without a warm-up, on a 32-core AMD EPYC virtual machine that ran nothing else. Times to report count from the first harm. The lost write is `stock/write-back`, and the oversell is `layered-unit/unguarded`.

| Run | Build | Lost write | Its validation | Oversell | Its validation | Jobs still queued | CPU-s of the run | Seconds that the virtual CPUs waited for the host |
|---|---|---|---|---|---|---|---|---|
| 1 | `16e159c7` | reported, time lost | | reported, time lost | | 231 | 1,562 | 2,228 |
| 2 | `67d68a61` | 74.6 s | 33.6 s, 32 processes | **pending** | 72.1 s, 30 processes | 11 | 1,782 | 121 |
| 3 | `16e159c7` | 18.5 s | | 23.9 s | | 6 | 1,240 | 35 |
| 4 | `67d68a61` | 87.5 s | 49.2 s, 31 processes | **pending** | 70.0 s, 31 processes | 17 | 1,886 | 70 |
| 5 | `16e159c7` | 16.8 s | | 20.9 s | | 5 | 1,081 | 0 |
| 6 | `67d68a61` | 70.3 s | 35.6 s, 32 processes | **pending** | 86.6 s, 30 processes | 14 | 1,789 | 2 |

Run 1 had a contended host, and reached the limit before it wrote its score. Its row comes from the progress lines.

- The lost write takes about four times as long. Its validation accounts for 34 to 49 s of the added 52 to 71 s. The rest was not traced.
- All six validations passed. On four shared cores, the build before `d6471f99` had vetoed the oversell after 19 s, so that correction holds for this seed.
- The oversell still had [no report at the timeout](bugs/deep-oversell-unreported-at-timeout.md), in any run of the new build.
- No report was false, but that says little about the twins: `layered-unit/sibling-compensates` was pending in all five scored runs. `layered-debit/caller-lock` was refuted in runs 3 and 5, and pending in all three of the new build.

### Depth 15, on shared cores

`bin/fleet verify --depth 15 --services 15 --seed 1 --seconds 15 --trial-rate 0.3`, with the four flows of [slicing.md](../docs/slicing.md#time-to-report), on four cores and two slots.
Other builds and tests shared those cores, the more so in the new build's runs, so the times are upper bounds and no fair comparison. Each row is one run.

| Build | Bugs reported | False reports | Slowest report | Validations | Starts and runs of the two reporting jobs |
|---|---|---|---|---|---|
| `16e159c7` | 2 of 2 | 0 | 76 s | | 6 and 159; 8 and 66 |
| With the validation | 2 of 2 | 0 | 168 s | not logged | 16 and 213; 14 and 299 |
| With the validation, a later commit | 2 of 2 | 0 | 185 s | 25 s and 24 s, with 15 and 16 processes | |

### Other costs

A replay that already runs all of its services pays nothing. With one added service, a validation took 3 s.
The oversell, which the cut used to prove, is now searched and minimized on its whole path. It kept 114 original words instead of 46, because its bundle has the whole traces.

## Open

- Each recorded instance gets its own process, so two checkouts through 40 replicated services can need 80. One process for each added service would halve that.
- Under a container's memory limit a sandbox keeps to its slot's share. A validation that exceeds it vetoes, and the reason says so. Running one validation at a time on each worker would let it borrow the other slots' memory.
