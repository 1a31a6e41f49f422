# A race on a service's new key pattern was judged although another instance was silent

- **Found by:** `bin/fault-test --scenario zone_loss`, once in 618 incomplete conflicts, on saturated cores.
- **How it showed:** Two instances raced on a key pattern that their service had never accessed, while a third was cut off. One signature of that key was `refuted`, and the other `incomplete`.
- **Cause, inferred from that history:** A silent emitter affects the patterns that its owner knows for its service. A new pattern goes from the accessing instance's owner to the controller, and from there to the silent one's, which takes two heartbeats. The window was judged in between.
- **Fix:** Such a defect also names the service, and affects every trace in which that service accesses a store. That is what the roster would have said a moment later.
- **Test:** `TraceCompletenessTest.silentInstanceAffectsANewPatternOfItsServiceBeforeTheRosterHasIt`.
- **Cost:** 8 bytes in each defect. An owner of an earlier release names no service.
