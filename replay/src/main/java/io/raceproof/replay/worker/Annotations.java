package io.raceproof.replay.worker;

import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.http.RecordedRequest;
import io.raceproof.protocol.http.RecordedResponse;
import io.raceproof.replay.plan.HttpFields;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** Recognizes an update of an effect's resource after which its third party shows it as before. */
final class Annotations {
  /** An amount or a flag may offset an effect later, although the reply does not show that yet. */
  private static final Pattern AMOUNT_OR_FLAG = Pattern.compile("-?[\\d.]+|true|false");

  private static final Pattern ABSENT_VALUE = Pattern.compile("|null");

  /** Text in any other field, such as {@code state} or {@code action}, may cancel the effect. */
  private static final Pattern NOTE_FIELD =
      Pattern.compile("body\\.(description|notes?|memo|comment|metadata([.\\[].*)?)");

  private Annotations() {}

  /**
   * Whether {@code later} sends only notes to the resource {@code id} that {@code effect} created,
   * and its reply repeats that of {@code effect}, apart from those notes. A reply that holds only
   * the id shows nothing.
   */
  static boolean isAnnotation(Event effect, String id, Event later) {
    RecordedRequest request = RecordedRequest.decode(later.operation().request());
    String resourcePath = RecordedRequest.decode(effect.operation().request()).getPath() + "/" + id;
    if (request.method().equals("DELETE")
        || !request.getPath().equals(resourcePath)
        || later.operation().completion() != Completion.REPLIED
        || RecordedResponse.decode(later.operation().response()).status() != 200) {
      return false;
    }
    Map<String, String> before = HttpFields.parseResponse(effect);
    Map<String, String> after = HttpFields.parseResponse(later);
    Map<String, String> sent = HttpFields.parseRequest(later);
    List<String> sentNames = sent.keySet().stream().filter(name -> !name.startsWith("/")).toList();
    return !sentNames.isEmpty()
        && sentNames.stream().allMatch(NOTE_FIELD.asMatchPredicate())
        && before.values().stream().anyMatch(value -> !value.equals(id) && !isAbsent(value))
        && sent.values().stream()
            .noneMatch(value -> !value.equals(id) && AMOUNT_OR_FLAG.matcher(value).matches())
        && before.entrySet().stream()
            .allMatch(
                field ->
                    isAbsent(field.getValue())
                        || (field.getValue().equals(after.get(field.getKey()))
                            && field
                                .getValue()
                                .equals(sent.getOrDefault(field.getKey(), field.getValue()))))
        && after.entrySet().stream()
            .allMatch(
                field ->
                    field.getValue().equals(before.get(field.getKey()))
                        || field.getValue().equals(sent.get(field.getKey())));
  }

  private static boolean isAbsent(String value) {
    return ABSENT_VALUE.matcher(value).matches();
  }
}
