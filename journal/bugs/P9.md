# Candidates stay delayed after an overload of the collectors' CPUs

- **Found by** `OverloadTest` on seeds 2 to 8. [Credits](../overload.md#credits-and-proportional-slices) fixed it.
- **Cause.** On seed 2, emitters resend their late backlog while the threads are saturated. Reading refused batches leaves about 60% of the capacity for acknowledged ones.
- **Failed attempts,** on the saturated CPU's case only. Neither was kept.

| Change | Seeds that pass | Failures |
|---|---|---|
| Late batches get a window of their own, which halves when an acknowledgement takes 0.5 s | 1 of 8 | Five recover in time but do not drain their backlog. Two have no complete slice |
| That, and a retry delay of up to 15 thread delays instead of 3 | 4 of 7 | Three have no complete candidate from a later slice |

- **Test.** `OverloadTest.samplesWholeSlicesAndThenRecovers`, on seeds 1 to 8.
