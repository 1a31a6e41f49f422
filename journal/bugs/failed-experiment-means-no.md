# The oracle took a failed experiment or an unprobed expiry for "no"

- **Found by:** model testers (`reconcile`, `missed-expiry`, `unprobed-expiry`), and then an audit of each use of an experiment.
- **How it showed:** A reader that repairs by a call without a recorded reply repaired "nothing". A lost update on a key that expires in 30 s was reported.
- **Cause:** An experiment that cannot run and one that shows nothing both gave `false`. The agent sent 0 for a persistent key and for an unknown time to live.
- **Fix:** `Observer.evaluate` returns yes, no or unknown. A reader that runs after a serial order and fails after the race is an untested repair or reaction.
  The agent sends -1 unless its probes at the site, and the expiries that it has seen for the pattern, agree. The seed gives such a key a reserved time to live, so a request that replaces it makes it known.

| Question | Unknown used to | Now |
|---|---|---|
| Does a reader or job repair the value, restore an invariant, or react to an oversell or a duplicate? | Prove | Anomaly |
| Is a job whose period is unknown due? | Prove | Anomaly |
| Does the limit lapse? Does a request overdraw alone? Is the amount clamped at zero? | Prove | Anomaly |
| A reader recovers the value. Does another show it? | Prove if unbound, clear if failed | Anomaly |
| Does an expiring value reach an effect? Does a count decide anything? Does a reader bypass the copy? Does a refusal outlast its key? Is there a difference that no cell shows? | Clear | Not cleared |

- **A reader that cannot run after any order,** as outside the catalog, at first blocked no proof, or no key with such a reader would be reported. It is now judged as a job is: it is an untested repair if its example
  writes the key, or also reads another key that the requests write. One that reads only the key cannot know a better value. No recorded proof is lost.
- **Left as it was:** A site whose probed keys are all persistent is trusted
  if its process sets no expiry on the pattern: at over ten commands a second, most keys are unprobed.
- **Test:** `UnknownInputTest`, `TtlEstimatorTest`, `RedisStoreTest`.
- **Cost:** Seven of the 116 recorded proofs, and three of the long cases, became anomalies: their trials lack an experiment, and a missing one had counted as "no". Recorded again, all ten hold.
  Without pre-images, a lost write that keeps its key's time to live is an anomaly. An older node ignores the -1, and an older agent never sends it.
