# An intermittent false report behind a sibling's counter

- **How it showed:** In `deepcountergate`, two deep checkouts both reserve the last unit, and a sibling's `INCR` then refuses the second. One of four runs gave a `high` report: "both take the last of `stock`, which ends as 0 as if only one had".
- **Reproduction:** Three more copies at a load average near 100 all gave the usual anomaly, so load was the wrong lever. Fixing the order of the two writes and of the two increments by delays found it.
  `deepwinnergate`, whose first writer gets the first rank, was reported. `deeplosergate`, whose first writer is refused, was not. Each ran once, with four occurrences.
- **Cause:** The counter is an inert key, so its service was a stub that gave the second request rank 2 in every run, also alone. That request therefore "fails alone" and did not count as refused,
  and the reference that omits a refused request was never compared. The proof was a lost write, which only asks that the *victim* be told of success. It ran with 6 processes, where the anomaly has 7:
  only an unproven race made its surplus callees live.
- **Wrong guesses:** An oversell that the checker exempts, and a proof that was cut below the callers. The second is a real bug of its own, though: `deepflaggate` answers `200 {"ok":false}`, which the callers' record did not take for a reaction.
- **Fix:** See [stubs that depend on the order](../order-dependent-stubs.md).
- **Test:** The groups `sliced/correct` and `sliced/document-guard`, and `SlicedCheckoutIT.siblingWhoseCounterRefusesARequestRuns`.
