# A double charge was never replayed after minutes of refunded ones

- **Found:** by a model tester. After 340 s of refunded duplicates, one without a refund had no report after 305 s, with idle sandboxes and no alert.
- **Cause:** An anomaly's backoff doubles to an hour, which exceeds the time for which a collector keeps a witness. A refunded duplicate counted as such an anomaly.
- **Fix:** It has the backoff of a report, at most a minute, because its proof holds and only the refund kept it from being one.
- **Open:** Of several occurrences within one minute, only the last is replayed.
- **Test:** `RecheckTest.duplicateAfterManyRefundedOnesIsReplayedBeforeItExpires`.
