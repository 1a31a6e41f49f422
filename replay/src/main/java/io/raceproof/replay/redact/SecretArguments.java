package io.raceproof.replay.redact;

import io.raceproof.protocol.event.Event;
import io.raceproof.replay.plan.HttpFields;
import io.raceproof.replay.plan.Recording;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the arguments of a sandboxed call that hold a secret, and in the recording its token. */
public final class SecretArguments {
  private SecretArguments() {}

  /**
   * Returns their names. A value that {@code recording} holds is data, and so is an argument that
   * differs among the recorded {@code examples} of {@code call}.
   */
  public static Set<String> collectNames(Event call, List<Event> examples, Recording recording) {
    Set<String> secrets = new HashSet<>();
    new SecretScanner(List.of(), secrets::add).scanEvent(call);
    return HttpFields.parseRequest(call).entrySet().stream()
        .filter(
            field ->
                secrets.contains(field.getValue())
                    && isConstant(field.getKey(), examples)
                    && !isRecorded(field.getValue(), recording))
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  private static boolean isConstant(String name, List<Event> examples) {
    return examples.stream().map(call -> HttpFields.parseRequest(call).get(name)).distinct().count()
        == 1;
  }

  private static boolean isRecorded(String value, Recording recording) {
    return recording
        .streamEvents()
        .flatMap(event -> Stream.of(event.operation().request(), event.operation().response()))
        .anyMatch(content -> content.toUtf8().contains(value));
  }
}
