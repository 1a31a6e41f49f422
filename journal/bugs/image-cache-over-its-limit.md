# The image cache stayed over its limit

- **Found:** by the model tester of rollouts. After three restarts during a pull, a cache of 450 MiB held 731 MiB. After four quick pulls, one of 300 MiB held 424 MiB 90 s later.
- **Cause:** An unfinished download was deleted only by a start over an hour later. Eviction spares the images of the last minute, and ran only at the end of a pull.
- **Fix:** A download's directory names its process, and a start deletes those of ended processes. The prefetcher repeats an eviction until the cache is within its limit.
- **Not chosen:** A file lock on each download. Testing a POSIX lock from its own process releases it.
- **Tests:** `ImageCacheTest`.
