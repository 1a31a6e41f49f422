package io.raceproof.replay.plan;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.ValueSummary;
import io.raceproof.protocol.http.HttpHeader;
import io.raceproof.protocol.http.RecordedResponse;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Describes what the response of an HTTP entry tells its caller. */
public final class ResponseShapes {
  private static final String STATUS_NAME = "status";
  private static final Pattern TRANSPORT_HEADER =
      Pattern.compile("(?i)header\\.(date|content-length)\\[\\d+]");
  private static final Pattern INTEGER = Pattern.compile("-?\\d+");

  /** A stored value may equal these by chance. */
  private static final Pattern FLAG = Pattern.compile("[01]");

  private ResponseShapes() {}

  /** Returns the status, the headers, and the fields, named as in {@link HttpFields}. */
  public static Map<String, String> describeResponse(Event entry) {
    return addStatus(parseFieldsAndHeaders(entry), entry);
  }

  /** As {@link #describeResponse}, without numbers, ids and the values of the entry's request. */
  public static Map<String, String> describeShape(Event entry) {
    Collection<String> ownValues = HttpFields.parseRequest(entry).values();
    Map<String, String> fields = parseFieldsAndHeaders(entry);
    fields.replaceAll(
        (name, value) ->
            ownValues.contains(value) || value.chars().anyMatch(Character::isDigit) ? "" : value);
    return addStatus(fields, entry);
  }

  /** As {@link #describeResponse}, without its date, its length and the values of its request. */
  static Map<String, String> describeOwnContent(Event entry) {
    Collection<String> ownValues = HttpFields.parseRequest(entry).values();
    Map<String, String> fields = parseFieldsAndHeaders(entry);
    fields.keySet().removeIf(name -> TRANSPORT_HEADER.matcher(name).matches());
    fields.replaceAll((name, value) -> ownValues.contains(value) ? "" : value);
    return addStatus(fields, entry);
  }

  /**
   * As {@link #describeShape}, but with each number that may be a result code, because none of
   * {@code actorEvents} reads or stores it.
   */
  public static Map<String, String> describeDecision(Event entry, List<Event> actorEvents) {
    List<ValueSummary> stored =
        InertKeys.streamUses(actorEvents)
            .flatMap(use -> Stream.of(use.access().before(), use.access().after()))
            .toList();
    Map<String, String> fields = describeShape(entry);
    describeOwnContent(entry)
        .forEach(
            (name, value) -> {
              if (FLAG.matcher(value).matches()
                  || (INTEGER.matcher(value).matches()
                      && stored.stream()
                          .noneMatch(ValueSummary.of(Bytes.ofUtf8(value))::isKnownEqual))) {
                fields.put(name, value);
              }
            });
    return fields;
  }

  /** A caller may branch on a header alone, as on {@code Idempotent-Replayed}. */
  private static Map<String, String> parseFieldsAndHeaders(Event entry) {
    Map<String, String> fields = HttpFields.parseResponse(entry);
    Map<String, Integer> countsByName = new HashMap<>();
    for (HttpHeader header : RecordedResponse.decode(entry.operation().response()).headers()) {
      int occurrence = countsByName.merge(header.name(), 1, Integer::sum);
      fields.put("header." + header.name() + "[" + occurrence + "]", header.value());
    }
    return fields;
  }

  private static Map<String, String> addStatus(Map<String, String> fields, Event entry) {
    Map<String, String> described = new HashMap<>(fields);
    described.put(
        STATUS_NAME,
        Integer.toString(RecordedResponse.decode(entry.operation().response()).status()));
    return described;
  }
}
