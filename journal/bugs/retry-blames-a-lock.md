# A retry on a fixed build blamed a lock in production

- **Found:** by the model tester who acted as a newcomer. A candidate of the old build was retried on the fix, and its reason advised looking for a lock that fails in production.
- **Cause:** The comparison with production's overlap assumed the recorded build.
- **Fix:** The reason names the build that ran, and advises deleting the finding if that build fixes the race. It stays `inconclusive`, because a retry does not test a new lock as a rerun does.
- **Cost:** None.
- **Test:** `ReplacedBuildsTest`.
