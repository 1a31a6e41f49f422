package io.raceproof.replay.oracle;

import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.CodeFrame;
import io.raceproof.protocol.event.KeyPattern;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What one actor did in one run, without the data that it handled.
 *
 * @param actions the mutations and outside calls that it attempted, except for metrics
 * @param amounts its increments of business state, whose amounts are decisions too
 */
record Behavior(Set<String> responseClasses, Set<Action> actions, Set<String> amounts) {
  static Behavior of(MaskedRun run, int actor, KeyRoles roles) {
    Set<Action> actions = new HashSet<>();
    Set<String> amounts = new HashSet<>();
    run.streamAccesses(actor)
        .filter(access -> access.getType() != AccessType.READ)
        .forEach(
            access -> {
              boolean increment = access.getType() == AccessType.INCREMENT;
              if (!increment || roles.isBusiness(run.maskKey(access))) {
                actions.add(Action.of(access));
                if (increment) {
                  amounts.add(run.maskCommand(access));
                }
              }
            });
    run.outsideCalls().stream()
        .filter(call -> call.step().actorIndex() == actor)
        .map(Action::of)
        .forEach(actions::add);
    return new Behavior(run.classifyResponses(actor), actions, amounts);
  }

  boolean skipsActionOf(Behavior other) {
    return !actions.containsAll(other.actions);
  }

  Set<List<CodeFrame>> collectCode() {
    return actions.stream().map(Action::frames).collect(Collectors.toSet());
  }

  /** A code site and the pattern of the key or address that it changes. */
  record Action(List<CodeFrame> frames, String targetPattern) {
    static Action of(StepAccess access) {
      return new Action(
          access.getSite().frames(), KeyPattern.inferPattern(access.getResource().key()));
    }

    static Action of(OutsideCall call) {
      return new Action(
          call.step().event().site().frames(), KeyPattern.inferPattern(call.getAddress()));
    }
  }
}
