# A restore brings back ended emitters, which block reports

- **Found by:** a model tester, in `16e159c7` (operations-9 in [the list](../bug-status.md)).
- **How it showed:** An instance shut down after the backup. After a restore beside collectors with new ids it was `silent`, and its service's new races were `incomplete`. The alert names `emitters retire`, but after a deploy that is every old pod.
- **Cause, from reading:** The restored roster lists the emitter as live, and no evidence of its end is left. A deleted pod's address does not refuse a probe, and `EndedEmitterFinder` should not find it either.
- **Fix:** A refused probe counts only after an answer, which rules out a firewall, and new collectors never get one from an ended emitter. If all of its earlier probers are gone, an answer from another emitter on its host now serves instead (`ReplacedCollectorTest.refusalCountsIfTheProbersAreGoneAndTheHostHasAnswered`).
- **Rejected:** Retiring every emitter that stays silent after a restore. In the outage that caused the restore, some may be cut off and still writing.
- **Still open:** An emitter whose address no longer answers or refuses, such as a deleted pod. One `emitters sync` retires all of those.
- **Case:** `finds/operator/restore-after-deploy`.
