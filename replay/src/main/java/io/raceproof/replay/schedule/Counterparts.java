package io.raceproof.replay.schedule;

import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventId;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.replay.plan.ReplayPlan;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Finds the recorded event that a step of a run repeats. Immutable. */
public final class Counterparts {
  private final Map<String, Event> eventsByKey = new HashMap<>();
  private final Map<EventId, String> keysById = new HashMap<>();

  public Counterparts(ReplayPlan plan) {
    StepKeys keys = new StepKeys();
    for (int index = 0; index < plan.eventsByActor().size(); index++) {
      for (Event event : plan.eventsByActor().get(index)) {
        if (plan.liveSet().contains(event)) {
          String key =
              keys.takeKey(index < plan.actors().size() ? index : RunStep.SHARED_ACTOR, event);
          eventsByKey.put(key, event);
          keysById.put(event.getId(), key);
        }
      }
    }
  }

  public Optional<Event> findRecorded(String stepKey) {
    return Optional.ofNullable(eventsByKey.get(stepKey));
  }

  public String getStepKey(Event recorded) {
    return keysById.getOrDefault(recorded.getId(), "");
  }
}
