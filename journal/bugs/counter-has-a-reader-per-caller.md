# A deep double charge was vetoed for having too many readers

- **Found by:** a run with 400 services, where three of twelve deep double charges and oversells stayed anomalies: "the affected keys have more than 512 readers". Four validations that passed took 138 to 178 s.
- **Cause:** a refused checkout skips its later services, so their metrics differ between the runs, and the validation probes the readers of each difference. An increment counts as a read, and a reading site includes the client's endpoint. One shared metric had 294 example traces.
- **Fix:** a unit increment has one example per handler. If the actors' own accesses make the counter inert, a request that only increments it is not probed. Jobs and other reads still are.
- **Rejected:** skipping all readers of inert keys. A job that reads a log of charges can be the repair.
- **Tests:** `ExampleServiceTest.keepsOneExampleOfACounterForAllCallersOfItsHandler` and `ReaderPathsTest.recognizesARequestThatOnlyCounts`.

## A session that every checkout renews

- **How it showed:** The next such run vetoed its one validated double charge again.
- **Cause:** A refused checkout also skips the services that renew its session, and a fifth of 400 services read that key, each under about 40 endpoints. It was inferred from the code, and a later run's log named that key.
- **Fix:** The proof has already probed the readers of its own keys. For any other key with over 128 reading sites, the validation probes only the jobs.
- **Rejected:** A sample of each handler's callers, since 80 handlers with 16 callers each are still too many. Skipping inert keys, since an order's record is inert too, and a request that reconciles such records can be the repair.
- **Cost:** A request that repairs the race on seeing such a key is not probed. Production's later calls and writes are still searched.
- **Test:** `CollectorReadersTest.returnsOnlyJobsIfTheySufficeAndVeryManyRequestsRead`. Only `bin/scale` exercises the validation's use of it: seven of eight deep double charges were reported in [the next two runs](../peak.md#the-fifth-peak), and the eighth raced while a zone was cut off.
- **Open:** Outside a validation, a key with over 512 readers still makes a verdict `inconclusive`.
