# A checkpoint was discarded if any key had a time to live

- **Found by:** a model, in a list of the runs of a deep proof: every probe ran its subject again.
- **Cause:** The private Redis encodes a frozen time to live in a key's absolute expiry time, at one real second for each millisecond. The checkpoint restored the relative one, so half a second later the restored state differed from the run's, and the checkpoint was dropped. No verdict was affected.
- **Fix:** The checkpoint keeps the absolute time.
- **Test:** `RedisStoreTest.checkpointKeepsATimeToLiveWhileRealTimePasses`. The earlier test restored its checkpoint at once.
