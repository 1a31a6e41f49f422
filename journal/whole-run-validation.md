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

`bin/fleet verify --depth 15 --services 15 --seed 1 --seconds 15 --trial-rate 0.3`, with the four flows of [slicing.md](../docs/slicing.md#time-to-report), on four cores and two slots.
Other builds and tests shared those cores, the more so in the new build's runs, so the times are upper bounds and no fair comparison. Each row is one run.

| Build | Bugs reported | False reports | Slowest report | Validations | Starts and runs of the two reporting jobs |
|---|---|---|---|---|---|
| `16e159c7` | 2 of 2 | 0 | 76 s | | 6 and 159; 8 and 66 |
| With the validation | 2 of 2 | 0 | 168 s | not logged | 16 and 213; 14 and 299 |
| With the validation, a later commit | 2 of 2 | 0 | 185 s | 25 s and 24 s, with 15 and 16 processes | |

At depth 30, a first run overloaded the four cores and left every window incomplete. Two lighter runs had only the two bugs, and there is none of the old build. The lost write's validation passed in 42 s and 54 s, with 30 processes.
The first run vetoed the oversell after 19 s, and the second had the correction above. The oversell's had not ended after 115 s, when the run was stopped, so the correction is unconfirmed.

A replay that already runs all of its services pays nothing. With one added service, a validation took 3 s.
The oversell, which the cut used to prove, is now searched and minimized on its whole path. It kept 114 original words instead of 46, because its bundle has the whole traces.

## Open

- Each recorded instance gets its own process, so two checkouts through 40 replicated services can need 80. One process for each added service would halve that.
- Under a container's memory limit a sandbox keeps to its slot's share. A validation that exceeds it vetoes, and the reason says so. Running one validation at a time on each worker would let it borrow the other slots' memory.
