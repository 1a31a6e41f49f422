package io.raceproof.replay.oracle;

import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.http.RecordedRequest;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A call's path, query and body, with times, random values and allocated ids masked. */
public record CallArguments(List<String> fields, List<String> fieldsWithoutIds) {
  /**
   * A generated token that {@link ValueMask} cannot trace, because the run's random values are not
   * yet reported.
   */
  private static final Pattern RANDOM_TOKEN =
      Pattern.compile("\\b(?=[0-9]*[a-f])(?=[a-f]*[0-9])[0-9a-f]{16,32}\\b");

  /** Not an amount, and not a plain word. */
  private static final Pattern ID_VALUE =
      Pattern.compile("(?=.*\\d)(?=.*[A-Za-z])[\\w+/=@.-]{3,}|[\\w+/=-]{16,}");

  public static CallArguments of(Event call, Set<String> allocatedIds) {
    return new CallArguments(maskFields(call, Set.of()), maskFields(call, allocatedIds));
  }

  public boolean matches(CallArguments other) {
    return fields.equals(other.fields) || fieldsWithoutIds.equals(other.fieldsWithoutIds);
  }

  /**
   * Whether each field that differs from {@code recorded}'s holds an id that production never saw,
   * as one from a {@code SecureRandom} or a sequence in memory does.
   */
  public boolean differsOnlyInNewIds(CallArguments recorded, Predicate<String> isRecorded) {
    return fields.size() == recorded.fields.size()
        && IntStream.range(0, fields.size())
            .filter(index -> !fields.get(index).equals(recorded.fields.get(index)))
            .allMatch(
                index -> {
                  String[] actual = fields.get(index).split("=", 2);
                  String[] expected = recorded.fields.get(index).split("=", 2);
                  return actual[0].equals(expected[0])
                      && Stream.of(actual, expected)
                          .allMatch(
                              field -> field.length == 2 && ID_VALUE.matcher(field[1]).matches())
                      && !isRecorded.test(actual[1]);
                });
  }

  private static List<String> maskFields(Event call, Set<String> allocatedIds) {
    ValueMask mask = ValueMask.forEvent(call, allocatedIds);
    RecordedRequest request = RecordedRequest.decode(call.operation().request());
    return Stream.concat(
            Stream.of(request.getPath()),
            Text.parseFields(request).stream().map(field -> field.name() + "=" + field.value()))
        .map(
            field ->
                RANDOM_TOKEN
                    .matcher(mask.maskText(field).replaceAll("<time[-+0-9]*>", "<time>"))
                    .replaceAll("<id>"))
        .sorted()
        .toList();
  }
}
