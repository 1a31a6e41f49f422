# An unrecorded value that selects a safeguard causes a false report

- **Found by** the authors of the seeding and the fidelity check as risks, and reproduced by a fixer, all models.
- **How it shows.** In `policyfirst`, a request reads a policy on a path that production did not take, retries if it is `retry`, and returns it. In `startupmonitor`, a Redis flag that is read at start-up turns a monitor on. Both get a `predicted` lost update.
- **Cause.** A copy of an unknown value is taken as the reason for reading it, and no sample equals `retry`. The sandbox's Redis lacks the flag, and a monitor changes no recorded command.
- **Dropped attempt.** Doubting every unknown value that is first read after a lost claim. Two flows of that form were already `inconclusive` without it, and `policyfirst` reads before its claim.
- **Open.** Doubting every unknown value would lose the race of `SeedVerdictIT`'s `copy`. Samples from the constants of the reading class, and a recording of start-up reads of stores, were not tried.
- **Test.** The group `open/unrecorded-input`.
