# A restore brings back ended emitters, which block reports

- **Found by:** a model tester, in `16e159c7` (operations-9 in [the list](../bug-status.md)).
- **How it showed:** An instance shut down after the backup. After a restore beside collectors with new ids it was `silent`, and its service's new races were `incomplete`. The alert names `emitters retire`, but after a deploy that is every old pod.
- **Cause, from reading:** The restored roster lists the emitter as live, and no evidence of its end is left. A deleted pod's address does not refuse a probe, and `EndedEmitterFinder` should not find it either.
- **Fix:** none yet.
- **Case:** `open/operator/restore-after-deploy`.
