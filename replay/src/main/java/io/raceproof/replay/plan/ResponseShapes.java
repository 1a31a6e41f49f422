package io.raceproof.replay.plan;

import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.http.HttpHeader;
import io.raceproof.protocol.http.RecordedResponse;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Describes what the response of an HTTP entry tells its caller. */
public final class ResponseShapes {
  private static final String STATUS_NAME = "status";
  private static final Pattern TRANSPORT_HEADER =
      Pattern.compile("(?i)header\\.(date|content-length|connection|keep-alive)\\[\\d+]");
  private static final Pattern NUMBER = Pattern.compile("-?\\d+(\\.\\d+)?");
  private static final Pattern TIME_OR_ID = Pattern.compile("(?=.*\\d)[\\p{XDigit}.:TZ+-]{8,}");
  private static final Pattern WORD =
      Pattern.compile("-?[\\p{L}\\d]([\\p{L}\\d.:+-]*[\\p{L}\\d])?");
  private static final int MIN_ID_LENGTH = 4;

  private ResponseShapes() {}

  /** Returns the status, the headers, and the fields, named as in {@link HttpFields}. */
  public static Map<String, String> describeResponse(Event entry) {
    return addStatus(parseFieldsAndHeaders(entry), entry);
  }

  /**
   * As {@link #describeResponse}, without its date, its length, the echoes of its request, numbers,
   * times and hexadecimal ids.
   */
  public static Map<String, String> describeShape(Event entry) {
    Map<String, String> fields = parseOwnContent(entry);
    fields.replaceAll(
        (name, value) ->
            removeWords(value, NUMBER.asMatchPredicate().or(TIME_OR_ID.asMatchPredicate())));
    return addStatus(fields, entry);
  }

  /** Returns the headers, named as in {@link #describeResponse}, without those of the transport. */
  static Map<String, String> describeHeaders(Event entry) {
    Map<String, String> headers = parseFieldsAndHeaders(entry);
    headers.keySet().removeIf(name -> !name.startsWith("header.") || isTransportHeader(name));
    return headers;
  }

  public static int getStatus(Event entry) {
    return RecordedResponse.decode(entry.operation().response()).status();
  }

  /** Whether the field {@code name} of a description is a header that no handler decides. */
  public static boolean isTransportHeader(String name) {
    return TRANSPORT_HEADER.matcher(name).matches();
  }

  /**
   * A flag, a small number or a word may equal a request's value by chance, so it is an echo only
   * under the same field name.
   */
  private static Map<String, String> parseOwnContent(Event entry) {
    Map<String, String> request = HttpFields.parseRequest(entry);
    Set<Map.Entry<String, String>> namedValues =
        request.entrySet().stream()
            .map(field -> Map.entry(getSimpleName(field.getKey()), field.getValue()))
            .collect(Collectors.toSet());
    Set<String> ids =
        request.values().stream()
            .filter(value -> value.length() >= MIN_ID_LENGTH && hasDigit(value))
            .collect(Collectors.toSet());
    Map<String, String> fields = parseFieldsAndHeaders(entry);
    fields.keySet().removeIf(ResponseShapes::isTransportHeader);
    fields.replaceAll(
        (name, value) ->
            ids.contains(value) || namedValues.contains(Map.entry(getSimpleName(name), value))
                ? ""
                : removeWords(value, ids::contains));
    return fields;
  }

  private static String getSimpleName(String fieldName) {
    return fieldName.substring(fieldName.lastIndexOf('.') + 1);
  }

  private static boolean hasDigit(String value) {
    return value.chars().anyMatch(Character::isDigit);
  }

  private static String removeWords(String value, Predicate<String> filter) {
    return WORD.matcher(value).replaceAll(word -> filter.test(word.group()) ? "" : "$0");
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
    described.put(STATUS_NAME, Integer.toString(getStatus(entry)));
    return described;
  }
}
