package io.raceproof.replay.stub;

import io.raceproof.protocol.event.Event;
import io.raceproof.replay.plan.HttpFields;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * A call's path, query and body.
 *
 * @param allocatedIds the ids that its run drew from counters and sequences
 */
record CallArguments(Map<String, String> fields, Set<String> allocatedIds) {
  private static final Pattern NUMBER = Pattern.compile("0*(\\d+)");

  static CallArguments of(Event call, Set<String> allocatedIds) {
    return new CallArguments(HttpFields.parseRequest(call), allocatedIds);
  }

  /** Whether they differ only in allocated ids and in the fields with {@code noisyNames}. */
  boolean matches(CallArguments other, Set<String> noisyNames) {
    return fields.keySet().equals(other.fields.keySet())
        && fields.entrySet().stream()
            .filter(field -> !noisyNames.contains(field.getKey()))
            .allMatch(
                field -> {
                  String otherValue = other.fields.getOrDefault(field.getKey(), "");
                  return field.getValue().equals(otherValue)
                      || maskIds(field.getValue()).equals(other.maskIds(otherValue));
                });
  }

  private String maskIds(String value) {
    return NUMBER
        .matcher(value)
        .replaceAll(match -> allocatedIds.contains(match.group(1)) ? "<id>" : match.group());
  }
}
