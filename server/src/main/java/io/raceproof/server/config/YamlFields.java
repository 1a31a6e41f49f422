package io.raceproof.server.config;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** A mapping with a fixed set of keys. Keys ignore letter case, hyphens and underscores. */
final class YamlFields {
  private final YamlValue mapping;
  private final Map<String, YamlValue.MappingEntry> entries;

  YamlFields(YamlValue mapping, String... knownKeys) {
    this.mapping = mapping;
    entries = mapping.asEntries(YamlFields::normalizeKey);
    List<String> known = Stream.of(knownKeys).map(YamlFields::normalizeKey).toList();
    entries.forEach(
        (key, entry) -> {
          // As in Compose files, a key that starts with x- can hold YAML anchors.
          if (!known.contains(key) && !entry.key().asText().startsWith("x-")) {
            throw entry
                .key()
                .createError(
                    "unknown key '"
                        + entry.key().asText()
                        + "'; expected one of "
                        + String.join(", ", knownKeys));
          }
        });
  }

  /** Returns nothing if the key is absent or its value is null. */
  Optional<YamlValue> findField(String key) {
    return Optional.ofNullable(entries.get(normalizeKey(key)))
        .map(YamlValue.MappingEntry::value)
        .filter(value -> !value.isNull());
  }

  YamlValue requireField(String key) {
    return findField(key)
        .orElseThrow(() -> mapping.createError("required key '" + key + "' is missing"));
  }

  <T> List<T> parseList(String key, Function<YamlValue, T> parseItem) {
    return findField(key).map(YamlValue::asList).orElse(List.of()).stream().map(parseItem).toList();
  }

  private static String normalizeKey(String key) {
    return key.toLowerCase(Locale.ROOT).replace("-", "").replace("_", "");
  }

  <T> Map<String, T> parseMap(
      String key, UnaryOperator<String> normalizeName, Function<YamlValue, T> parseValue) {
    Map<String, T> values = new LinkedHashMap<>();
    findField(key)
        .ifPresent(
            field ->
                field
                    .asEntries(normalizeName)
                    .forEach((name, entry) -> values.put(name, parseValue.apply(entry.value()))));
    return Collections.unmodifiableMap(values);
  }
}
