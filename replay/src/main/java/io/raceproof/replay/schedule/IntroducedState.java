package io.raceproof.replay.schedule;

import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.stores.api.UnknownRead;
import java.util.List;

/** Decides which unknown reads of a rerun concern state that the new build introduced. */
record IntroducedState(ReplayPlan plan, Schedule.Mode mode, List<RunStep> steps) {
  /**
   * A new key that the run writes, such as a lock, starts out absent. One that it only reads may
   * exist in production, like a row that it locks. A reference may do without it, but a harm
   * without it proves nothing.
   */
  boolean explainsRead(UnknownRead read) {
    Resource key = read.resource().withoutField();
    boolean newKey =
        plan.recording()
            .streamEvents()
            .flatMap(event -> event.accesses().stream())
            .noneMatch(access -> access.resource().overlaps(key));
    return read.mayBeNew()
        && newKey
        && steps.stream()
            .flatMap(step -> step.event().accesses().stream())
            .filter(access -> access.type().isWrite())
            .anyMatch(
                write ->
                    write.resource().overlaps(key)
                        || (mode != Schedule.Mode.SUSPECT
                            && plan.isContested(write.resource().key())));
  }
}
