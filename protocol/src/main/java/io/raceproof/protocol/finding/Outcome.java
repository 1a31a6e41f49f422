package io.raceproof.protocol.finding;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of one sandbox run, as shown to a reader.
 *
 * @param runName such as {@code A then B}
 * @param responses one line for each actor that answered
 */
public record Outcome(
    String runName, List<StoreValue> state, List<String> effects, List<String> responses) {
  /** A key and its rendered value, which is null if the key is absent. */
  public record StoreValue(String key, @Nullable String value) {}
}
