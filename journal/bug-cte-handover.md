# A role that a data-modifying CTE moves is seeded with two holders

- **Found by** the second tester of fresh flows, a model.
- **Shown by** a `low` report on correct code, in 2 of 2 runs. A third request moves a role with `WITH released AS (UPDATE ...) UPDATE ...`, and the proof needs both members to hold it.
- **Probable cause.** The write inside the CTE is not modelled, so `SeedInstants` sees no change to the old holder.
- **Still open.** No fix was attempted.
- **Test.** The group `open/cte-handover`.
