# A deep double charge was vetoed for having too many readers

- **Found by:** a run with 400 services, where three of twelve deep double charges and oversells stayed anomalies: "the affected keys have more than 512 readers". Four validations that passed took 138 to 178 s.
- **Cause:** a refused checkout skips its later services, so their metrics differ between the runs, and the validation probes the readers of each difference. An increment counts as a read, and a reading site includes the client's endpoint. One shared metric had 294 example traces.
- **Fix:** a unit increment has one example per handler. If the actors' own accesses make the counter inert, a request that only increments it is not probed. Jobs and other reads still are.
- **Rejected:** skipping all readers of inert keys. A job that reads a log of charges can be the repair.
- **Tests:** `ExampleServiceTest.keepsOneExampleOfACounterForAllCallersOfItsHandler` and `ReaderPathsTest.recognizesARequestThatOnlyCounts`.
- **Open:** a key that is read under over 512 endpoints still gives that veto, as it did for the one double charge that the next such run validated.
