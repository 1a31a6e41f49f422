# A JSON parser's branch counted as a reaction

- **Found by:** a model tester, when the control of `slices/sold-out-log` failed too. The last release reports the flow.
- **How it showed:** An oversell whose reply held the remaining stock was only an anomaly, although no application code tested that number.
- **Cause:** `CodeOwner` did not know `org.json`, so its branches were recorded as the application's. The caller's parser took a branch for `-1` that no serial run takes, and the answer differed, so the client was not "told of success".
- **Fix:** `org.json` is a library, as Jackson is.
- **Test:** `ComparisonTransformerTest`, whose row for `org.json` failed before.
- **Open:** Any other library that `CodeOwner` does not list has the same effect. So does a log line behind `if (remaining == 0)`, which is the case `slices/sold-out-log` without `--control`.
