# A report had no bundle

- **Found:** by the design review, and by `bin/fault-test --scenario restores`, where one report had no bundle after five minutes of settling. That run's logs are lost, so the causes come from reading. Each has a test that failed.

  | A preview stayed without a bundle, because | Fix |
  |---|---|
  | Its job returned to the queue after a leader's or worker's restart, where it ranked as one of sites that already have a report. Behind a backlog, those get one lease in 64. All races of the fault test share their sites | The job of a preview precedes all others. Ranking it as a new anomaly was not enough, since much replayed sites come last among those |
  | A merge gave its job a new id or dropped it, so the preview was posted at once | The job is merged in the preview's batch, and bound to it |
  | One backup had the preview and a later one the proof, which was dropped as a known variant | A variant without a bundle takes the backup's |
  | Its job was inconclusive once | The job is repeated twice, on the deployed builds, and the post waits for that |

- **What remains:** After three inconclusive replays the report is posted without values, since its race is proven and its only proof is unminimized. A preview cannot be exported.
- **Tests:** `ReportPreviewTest`, `ForeignRecordsTest.mergedPreviewWaitsForItsJobOrForTheProofInALaterBackup`.
