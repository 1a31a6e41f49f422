# A deduplicated relay is reported if a job delivers first

- **Found by** `corpus/verify --set 3`, in one run. Earlier runs did not show it.
- **Symptom.** `entitlementoutbox` got a `low`, `predicted` lost update with three actors. Two requests and a job relay one outbox row, and the receiver keeps the first row, with its sender's name.
- **Probable cause.** In every serial order a request delivers first, because the job alone finds nothing pending. The row with `actor=system` therefore equals no serial order, and the request's ignored insert counts as lost.
- **Open.** No fix was tried, and it is not known which change exposed it.
