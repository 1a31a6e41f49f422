# Races on suppressed keys hid one on another key

- **Found:** by the operator's tester, a model. One lost update among continuous suppressed ones left the report `suppressed`.
- **Cause:** A reported class is sampled once in 30 to 60 s, and an offer has only its key's hash, so the samples went to suppressed keys.
- **Fix:** For a suppressed report, the leader has each anomaly on a new key assembled, and replays it if that key is not suppressed (`SuppressionFilter`).
- **Cost:** Up to ten more assemblies per second in the cluster. A shard still publishes one witness per class and second, so several suppressed keys per second can hide a single occurrence.
- **Test:** `ReportSamplingTest.suppressedReportScreensEachNewKeyAndReplaysOnlyAnUnsuppressedOne`; the group `storage/suppression`.
