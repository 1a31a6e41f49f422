package io.raceproof.server.document;

import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.finding.Outcome;
import io.raceproof.protocol.json.Json;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The display forms of protocol values. */
public final class Labels {
  private Labels() {}

  /** Returns a name such as {@code lost update}. */
  public static String formatName(@Nullable Enum<?> constant) {
    return constant == null ? "" : Json.formatEnum(constant).replace('_', ' ');
  }

  /** Returns the innermost application frame as {@code File.java:12}, or an empty string. */
  public static String formatLocation(Site site) {
    return site.frames().stream()
        .findFirst()
        .map(
            frame ->
                frame.fileName().isEmpty()
                    ? frame.className() + "." + frame.methodName()
                    : frame.fileName() + ":" + frame.line())
        .orElse("");
  }

  public static String formatValue(Outcome.StoreValue value) {
    return Objects.requireNonNullElse(value.value(), "(absent)");
  }

  public static String formatStoreValues(List<Outcome.StoreValue> values) {
    return values.stream()
        .map(value -> value.key() + " = " + formatValue(value))
        .collect(Collectors.joining("\n"));
  }
}
