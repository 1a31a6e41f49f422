# The validation started every process three times

- **Found by:** the job logs of a run on 17 machines. Five of ten validations took 118 to 195 s on busy workers, and one job had 96 process starts for 32 services.
- **Cause:** a stub that tells the requests apart may stand for a claim in memory, so each serial order was repeated on fresh processes, all of them. And a reply that only echoed a list of tags told the requests apart, because both lists had some of the same words in another order.
  Behind a third party, the same echo would have vetoed the report.
- **Fix:** a field is an echo if both replies repeat the request field of that name. Only the processes behind a divergent stub start again, and the others are warmed up as usual.
- **A fault of the first fix:** it accepted a request field of any name. A model tester got a false report, because `granted` had the values of the buyers' `gift` flags. The older rule for single words had the same fault, so `true` and `false` are no echoes there.
- **Gain:** for two saved candidates on a busy machine, 97 and 70 starts became 33 and 32, and the validations 53 and 37 s became 17 and 14 s. The earlier tuning had used four flows without that echo.
- **Tests:** `DivergentRepliesTest.onlyAnotherDecisionCounts`, which failed before. `SlicedCheckoutIT.safeguardOutsideTheSlicePreventsAReport` has the claim in memory.
