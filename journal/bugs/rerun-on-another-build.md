# Reruns ran another build than the one that has the bug

- **Found:** by the model testers of rollouts and verdicts.
- **Symptoms and causes:**

| Symptom | Cause | Fix |
|---|---|---|
| A running canary's report became `fixed` after its gateway's deployment, a new worker or a restart. Under a moved tag, each lost update was posted and `fixed` again | Every rerun put every service on its current image | The report stores its [pinned builds](../pinned-builds.md), and reruns use them until they end |
| A report that `other_builds` had reopened stayed open for good | Nothing noticed the end of a build without an image | The end of a pinned build causes a rerun |
| A service without an instance was rerun on `latest` | The roster listed only live builds, and a worker took "not listed yet" for "none" | The roster keeps each service's last build. A worker reports no image fingerprint before its first list |
| A canary's retry ran on the stable image | A retry replaced every build by the last started one | It replaces only builds that have ended |
| A moved canary tag was never looked up again | Only current tags were followed | Live tags are followed too |
| `replay --recorded` exited with 0 on another jar | A rerun skips the check of class digests | A harmless rerun that asked for a missing build is `inconclusive` |
| A report stayed `fixed` when the service that its fix calls regressed | Only the first proof's services were watched | The worker names the services that the rerun started |
| An unchanged publisher passed its own bundle | Equal keys were taken for one partition, although production's partitioner had separated them | Records that were sent with one key and no partition keep their partitions. Testing the keys alone rejected the fix that drops explicit partitions, which `KafkaReplayIT` showed |

- **Cost:** State format 5 stores the pinned builds and one build for each of up to 10,000 services. A deployment of a stubbed service of the requests now causes a rerun.
  A report that an old instance reopens stays open until that build ends. A fix that only removes a custom partitioner is not recognized.
- **Tests:** `RerunBuildsTest`, `CatalogImagesTest`, `BuildSelectorTest`, `KafkaDriverTest`, `RerunIT`.
