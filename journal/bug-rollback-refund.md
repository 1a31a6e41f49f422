# Two requests that each refund their own charge are reported

- **Found by** the second tester of fresh flows, a model.
- **How it shows.** In `rollbackrefund`, both requests charge, reserve, exceed a limit, release, refund and decline with status 200. Each client nets 0, but a `high` report says that the refund is accepted twice instead of once.
- **Cause**, from reading the code. `RepeatedCompletion` takes the rollback for repeated work, and `ToleratedRaces` looks for a rollback only if no effect differs.
- **Fix.** None yet.
- **Test.** The group `open/rollback-refund`.
