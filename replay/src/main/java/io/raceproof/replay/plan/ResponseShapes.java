package io.raceproof.replay.plan;

import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.http.RecordedResponse;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/** Describes what the response of an HTTP entry tells its caller. */
public final class ResponseShapes {
  private static final String STATUS_NAME = "status";

  private ResponseShapes() {}

  /** Returns the status and the fields, named as in {@link HttpFields}. */
  public static Map<String, String> describeResponse(Event entry) {
    return addStatus(HttpFields.parseResponse(entry), entry);
  }

  /** As {@link #describeResponse}, without numbers, ids and the values of the entry's request. */
  public static Map<String, String> describeShape(Event entry) {
    Collection<String> ownValues = HttpFields.parseRequest(entry).values();
    Map<String, String> fields = HttpFields.parseResponse(entry);
    fields.replaceAll(
        (name, value) ->
            ownValues.contains(value) || value.chars().anyMatch(Character::isDigit) ? "" : value);
    return addStatus(fields, entry);
  }

  private static Map<String, String> addStatus(Map<String, String> fields, Event entry) {
    Map<String, String> described = new HashMap<>(fields);
    described.put(
        STATUS_NAME,
        Integer.toString(RecordedResponse.decode(entry.operation().response()).status()));
    return described;
  }
}
