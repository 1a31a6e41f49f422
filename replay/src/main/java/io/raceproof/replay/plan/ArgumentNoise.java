package io.raceproof.replay.plan;

import io.raceproof.protocol.event.Event;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * The arguments of stubbed calls that changed when a run was repeated with other clocks and random
 * values. Not thread-safe.
 */
public final class ArgumentNoise {
  private final Map<String, Set<String>> namesByRoute = new HashMap<>();

  public boolean isMeasured(Event call) {
    return namesByRoute.containsKey(Events.describeRoute(call));
  }

  void addAll(ArgumentNoise other) {
    namesByRoute.putAll(other.namesByRoute);
  }

  /** Returns names as in {@link HttpFields}. */
  public Set<String> getNoisyNames(Event call) {
    return namesByRoute.getOrDefault(Events.describeRoute(call), Set.of());
  }

  /** {@code repeated} is the same step as {@code call} in the perturbed run. */
  public void addRepetition(Event call, Event repeated) {
    Map<String, String> changed = new HashMap<>(HttpFields.parseRequest(call));
    Map<String, String> repeatedFields = HttpFields.parseRequest(repeated);
    changed
        .entrySet()
        .removeIf(
            field ->
                field
                    .getValue()
                    .equals(repeatedFields.getOrDefault(field.getKey(), field.getValue())));
    namesByRoute.put(Events.describeRoute(call), changed.keySet());
  }
}
