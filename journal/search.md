# Searching schedules

## Problem

0.1.0 simulated schedules on the actors' solo runs. Two real races were refuted. With a warm cache, a reader alone never queries the
database, so an eviction before the commit had no conflict to preempt. On MyISAM, an insert is visible at its statement, but the only
preemption point was the commit, where the agent records it.

## Options

| Option | Verdict |
|---|---|
| Preempt at every step, twice at most | Quadratic in the steps of a checkout, and still incomplete |
| Depth-first DPOR with sleep sets | Complete, but its order is fixed: the first harmful run is not minimal, and a bound cuts off the simple schedules |
| A priority queue of race reversals, each skipped if an executed run allows its prefix | Chosen |

Operations are matched between runs by actor and position, because SQL keys hold ids that differ in every run.

Increments commute in the store but not in their results. If they were independent, "draw a version, then store it" would be missed. If
they conflicted, six counters per request would give hundreds of runs. They now distinguish only schedules with one preemption: a
read-modify-write takes 4 runs, serial orders included, and 7 between six counters. A harm that needs increments in a particular order
*and* two preemptions is missed.

Always running the serial orders had a cost. After a request enrolls an account, a job that production saw idle reads that account's keys,
which the recording lacks, and the correct flow became `inconclusive`. If the first actor is a single command, such a read now counts
only once the search finds a run that is not serial.

## Locks that no command shows

Random programs with branches were compared with exhaustive enumeration. Without locks the search missed nothing in 50,000 programs of
two actors and 20,000 of three. With a monitor around random instructions, two actors:

| Version | Programs with a missed outcome |
|---|---|
| On a blocked run, move the preemption earlier | Failed at the third program |
| Also make the waiting step and the holder's next step conflict | 81 of 3,000 |
| And the holder's previous step | 4 of 3,000 |
| Learn also when the schedule had already run as production's order | 0 of 3,000 |
| Skip schedules that lead into a known wait | 29 of 100,000 |
| Preempt before learned steps, instead of before the last three calls | 11 of 50,000 |
| Learn every step of the wait, and from every blocked run | 0 of 200,000 |

A sample of 3,000 is too small for faults of this rarity. Three actors with a monitor still miss
in 7 of 2,000. Their search is cut off at 40 runs anyway, and only adds to the pair's.

Skipping known waits came from the fleet on MariaDB, where a `FOR UPDATE` twin took 31 runs and parent locks up to 54: every
preemption inside the critical section ran again for each order of a request counter. On another seed, so with other counters,
they now take 12 to 21 runs and 2 to 7. Before that change, the Redis rows of seed 1 took 3 to 7 runs for most refutations, and 33 at most.

Those logs also showed a statement that had waited for a lock being logged before the commit that released it, in some runs of one
schedule. The released command is now logged first.

The proof checker then rejected a schedule in which one actor waited for a row lock, and the holder's reply was held back until the
waiter's commit. The scheduler had answered it anyway, as it does when an awaited output never comes. A run in which such an output does
come later still feeds the search, but is not judged.

## Arguments of stubbed calls

Arguments that looked like a time or a UUID were ignored, so a balance of 1,800,000,000 matched any other. An unmatched call now repeats
the run with other clocks and random values, once per route, and only the fields that change are ignored.

## Too many schedules on SQL

Two Spring requests of a dozen statements took 108 to 160 schedules.

| Guess | Result |
|---|---|
| Row-lock waits make too many steps conflict | Wrong: the waits covered only the last three steps |
| Each statement of a transaction conflicts with every read, in case the engine does not isolate it | Such conflicts now distinguish only schedules with one preemption. Alone, this left one shop at 129 |
| Reversals that the outside order forbids run again for each prefix: 19 distinct runs, six times over | A run now records where that order held an actor back, and such reversals are dropped |

The model now has an instruction that waits for the other actor. It refuted the first version at once, which looked only at the turns
before the held operation. The second reaches every outcome of 100,000 programs of two actors. With three actors and an outside order
the search misses outcomes even without this pruning.

Of 870 recorded proofs, 749 came from the first suspect schedule, 77 from the second, 38 from the third and none from after the ninth.
A search that can no longer refute, because it has a doubt or more than two actors, therefore ends after 14.

## A cursor that passes an uncommitted row

Both pairs of the three requests are harmless. With all three, the outcome still equals a serial one up to the renaming of ids.

| Option | Verdict |
|---|---|
| Call such a witness inconclusive | Honest, but every outbox would be a question |
| Compare the order of generated ids | Two plain inserts would differ from both references, and the harm would exist only in a probe, which the checker cannot see |
| Run the reader once more at the end of every run | Chosen: the missing payout is an ordinary difference |

The repetition reads `id > N`, so a narrower range now counts as covered by a recorded wider one.
