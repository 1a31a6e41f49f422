package io.raceproof.oracle;

import io.raceproof.oracle.experiment.StateEdit;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.run.StoreState;
import io.raceproof.protocol.run.StoredValue;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** An in-memory store whose commands report the accesses that the agent would record. */
final class ModelStore {
  private final Map<String, String> strings = new TreeMap<>();
  private final Map<String, Map<String, String>> hashes = new TreeMap<>();
  private final Map<String, List<String>> lists = new TreeMap<>();
  private final Set<String> expiringKeys = new HashSet<>();
  private final Set<String> shortLivedKeys = new HashSet<>();

  /** A name is a key, or {@code key#field} for a hash field. */
  static Resource toResource(String name) {
    String[] parts = name.split("#", 2);
    return new Resource("redis://model", parts[0], parts.length > 1 ? parts[1] : "");
  }

  String getValue(String name) {
    Resource resource = toResource(name);
    if (!resource.field().isEmpty()) {
      return hashes.getOrDefault(resource.key(), Map.of()).get(resource.field());
    }
    if (lists.containsKey(name)) {
      return String.join(",", lists.get(name));
    }
    return hashes.containsKey(name)
        ? String.join(",", hashes.get(name).values())
        : strings.get(name);
  }

  /** Stores {@code value}, or deletes the key or field if it is null. */
  void putValue(String name, String value) {
    Resource resource = toResource(name);
    expiringKeys.remove(name);
    shortLivedKeys.remove(name);
    if (value == null) {
      List.of(strings, hashes, lists).forEach(map -> map.remove(name));
      hashes.getOrDefault(resource.key(), new TreeMap<>()).remove(resource.field());
    } else if (resource.field().isEmpty()) {
      strings.put(name, value);
    } else {
      hashes.computeIfAbsent(resource.key(), key -> new TreeMap<>()).put(resource.field(), value);
    }
  }

  /** Gives the string {@code key} a time to live, until its next write. */
  void addExpiry(String key) {
    expiringKeys.add(key);
  }

  void addShortExpiry(String key) {
    shortLivedKeys.add(key);
  }

  void appendValue(String key, String value) {
    lists.computeIfAbsent(key, unused -> new ArrayList<>()).add(value);
  }

  void applyEdit(StateEdit edit) {
    String key = edit.key().key();
    putValue(key, null);
    for (StoredValue.Element element :
        edit.value() == null ? List.<StoredValue.Element>of() : edit.value().elements()) {
      if (edit.value().shape() == StoredValue.Shape.SEQUENCE) {
        appendValue(key, element.value().toUtf8());
      } else {
        putValue(
            key + (element.name().isEmpty() ? "" : "#" + element.name().toUtf8()),
            element.value().toUtf8());
      }
    }
  }

  StoreState takeSnapshot() {
    List<StoreState.Entry> entries = new ArrayList<>();
    strings.forEach(
        (key, value) ->
            entries.add(
                new StoreState.Entry(
                    toResource(key),
                    StoredValue.ofScalar(Bytes.ofUtf8(value)),
                    key.startsWith("expiring:") || expiringKeys.contains(key)
                        ? 3_600_000
                        : key.startsWith("unprobed:")
                            ? StoreState.Entry.UNKNOWN_TTL_MILLIS
                            : key.startsWith("brief:") || shortLivedKeys.contains(key)
                                ? 60_000
                                : key.startsWith("retained:") ? 86_400_000 : 0)));
    hashes.forEach(
        (key, fields) ->
            entries.add(
                new StoreState.Entry(
                    toResource(key),
                    new StoredValue(
                        key.startsWith("codeset:")
                            ? StoredValue.Shape.MEMBERS
                            : StoredValue.Shape.FIELDS,
                        fields.entrySet().stream()
                            .map(
                                field ->
                                    new StoredValue.Element(
                                        Bytes.ofUtf8(field.getKey()),
                                        Bytes.ofUtf8(field.getValue())))
                            .toList()))));
    lists.forEach(
        (key, values) ->
            entries.add(
                new StoreState.Entry(
                    toResource(key),
                    new StoredValue(
                        StoredValue.Shape.SEQUENCE,
                        values.stream()
                            .map(value -> new StoredValue.Element(Bytes.EMPTY, Bytes.ofUtf8(value)))
                            .toList()))));
    return new StoreState(entries);
  }

  void deleteStrings(String prefix) {
    strings.keySet().removeIf(key -> key.startsWith(prefix));
  }
}
