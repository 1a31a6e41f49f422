# Two requests that act on each other's write are reported

- **Found by** the tester of fresh flows, a model.
- **How it shows.** In `releasedcounter`, both requests exceed a limit, add their amount to a `released` counter and answer with status 200. In `synccursor`, both store the current random revision as seen. The reports are `high` and `low`.
- **Probable cause, from reading.** `RepeatedCompletion` recognizes an undo only in the cell that was changed. `MaskedDifferences` takes a generated value that both requests send for a duplicated id.
- **Open.** No fix was tried.
- **Test.** The group `open/repeated-work`.
