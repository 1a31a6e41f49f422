# Samples delayed new code, and retained the logs

- **Found by:** a model, in the timeline of a run on 86 machines (M3).
- **How it showed:** planted races without an anomaly were accepted after 160 to 180 s, and the logs were 300 to 550 s long.
- **Cause:** classes of known code shared one limit on assemblies with new code. Each class that the limit refused retained the logs for 5 minutes.
- **Fix:** they have their own limit, and retain no log while 256 classes are deferred.
- **Test:** `CallerSamplingTest`.
- **Cost:** the leader accepts up to 64 more assemblies at once, before its scale. Such a class is shed if it is not accepted within the retention.
- **Still open:** classes of new code, and those that are never sampled, retain the logs as before.
