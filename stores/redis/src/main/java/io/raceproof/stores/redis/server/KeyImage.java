package io.raceproof.stores.redis.server;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.run.StoredValue.Element;
import io.raceproof.stores.redis.model.Cell;
import io.raceproof.stores.redis.model.KeyType;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * What is known of one key at the seed's cut. The first fact learned stands: a later one that
 * contradicts it comes from an unrecorded writer and is dropped. Not thread-safe.
 */
final class KeyImage {
  private KeyType type = KeyType.ANY;
  private Cell value = Cell.UNKNOWN;
  private final Map<Bytes, Cell> fields = new LinkedHashMap<>();
  private int presentFieldCount;
  private boolean noOtherFields;
  private final TreeMap<Long, Bytes> listElements = new TreeMap<>();
  private long size = -1;
  private long minimumSize;
  private OptionalLong ttlMillis = OptionalLong.empty();
  private long estimatedTtlMillis;

  void learnType(KeyType observed) {
    if (type == KeyType.ANY) {
      type = observed;
    }
  }

  /** Learns a string's value, or the existence of a key of any type. */
  void learnValue(Cell observed) {
    value = refineCell(value, observed);
    if (value.equals(Cell.ABSENT)) {
      size = 0;
    }
  }

  void learnField(Bytes field, Cell observed) {
    Cell known = getField(field);
    Cell refined = refineCell(known, observed);
    fields.put(field, refined);
    if (refined.isPresent() && !known.isPresent()) {
      presentFieldCount++;
      learnValue(Cell.PRESENT);
    }
  }

  /** Learns a list element. A negative {@code index} counts from the tail. */
  void learnListElement(long index, Bytes element) {
    listElements.putIfAbsent(index, element);
    learnValue(Cell.PRESENT);
  }

  void learnSize(long observed) {
    if (size < 0 && observed >= Math.max(presentFieldCount, value.isPresent() ? 1 : 0)) {
      size = observed;
      learnValue(observed == 0 ? Cell.ABSENT : Cell.PRESENT);
    }
  }

  void learnMinimumSize(long observed) {
    if (observed > 0) {
      minimumSize = Math.max(minimumSize, observed);
      learnValue(Cell.PRESENT);
    }
  }

  void learnTtl(long millis) {
    if (ttlMillis.isEmpty()) {
      ttlMillis = OptionalLong.of(millis);
    }
  }

  /** Learns that every field not mentioned so far is absent. */
  void learnNoOtherFields() {
    noOtherFields = true;
  }

  boolean hasNoUnknownFieldsExcept(Set<Bytes> exceptions) {
    return noOtherFields
        && fields.keySet().stream()
            .allMatch(field -> exceptions.contains(field) || !getField(field).equals(Cell.UNKNOWN));
  }

  boolean hasListElements() {
    return !listElements.isEmpty();
  }

  Cell getField(Bytes field) {
    Cell cell = fields.getOrDefault(field, noOtherFields ? Cell.ABSENT : Cell.UNKNOWN);
    return cell.equals(Cell.UNKNOWN) && size == presentFieldCount ? Cell.ABSENT : cell;
  }

  /** Returns the element count, or -1 if it is unknown. */
  long getSize() {
    return size;
  }

  OptionalLong getTtlMillis() {
    return ttlMillis;
  }

  /** Learns a time to live that the key had near the cut. The longest one stands. */
  void learnTtlEstimate(long millis) {
    estimatedTtlMillis = Math.max(estimatedTtlMillis, millis);
  }

  /** Returns the time to live that a command read, or else the estimate. */
  OptionalLong estimateTtlMillis() {
    return ttlMillis.isPresent() || estimatedTtlMillis == 0
        ? ttlMillis
        : OptionalLong.of(estimatedTtlMillis);
  }

  /** Returns the fields that exist with unknown values. */
  Set<Bytes> listInexactFields() {
    return fields.keySet().stream()
        .filter(field -> getField(field).equals(Cell.PRESENT))
        .collect(Collectors.toSet());
  }

  /** Whether everything is known, except possibly the values of {@link #listInexactFields()}. */
  boolean isComplete() {
    if (type == KeyType.LIST && size > 0) {
      return !buildList(List.of()).contains(Placeholders.VALUE);
    }
    return value.isExact() || size == presentFieldCount;
  }

  /** Returns content that agrees with every known fact, and otherwise with {@code current}. */
  KeyContent applyTo(KeyContent current) {
    KeyType resultType = type == KeyType.ANY ? current.type() : type;
    if (size == 0) {
      return KeyContent.ABSENT;
    } else if (resultType != current.type() && !value.isPresent()) {
      return current;
    }
    List<Element> base = resultType == current.type() ? current.elements() : List.of();
    return switch (resultType) {
      case ANY, STRING ->
          value.isExact() || (value.isPresent() && base.isEmpty())
              ? KeyContent.ofValues(
                  KeyType.STRING, List.of(value.isExact() ? value.value() : Placeholders.VALUE))
              : current;
      case LIST -> KeyContent.ofValues(KeyType.LIST, buildList(base));
      default -> new KeyContent(resultType, buildFields(resultType, base));
    };
  }

  private List<Bytes> buildList(List<Element> base) {
    long length = size;
    if (length < 0) {
      // One placeholder stands for the unknown middle.
      long extent =
          listElements.isEmpty()
              ? 0
              : Math.max(0, listElements.lastKey() + 1) + 1 + Math.max(0, -listElements.firstKey());
      length = Math.max(Math.max(minimumSize, base.size()), extent);
    }
    List<Bytes> list = new ArrayList<>();
    for (int index = 0; index < length; index++) {
      list.add(index < base.size() ? base.get(index).value() : Placeholders.VALUE);
    }
    listElements
        .subMap(-length, length)
        .forEach((index, element) -> list.set(Math.floorMod(index, list.size()), element));
    return list;
  }

  private List<Element> buildFields(KeyType resultType, List<Element> base) {
    Map<Bytes, Bytes> result =
        resultType == KeyType.STREAM
            ? new TreeMap<>(Comparator.comparing(KeyImage::parseEntryId))
            : new LinkedHashMap<>();
    base.forEach(element -> result.put(element.name(), element.value()));
    fields.forEach(
        (field, cell) -> {
          switch (cell.state()) {
            case KNOWN -> result.put(field, cell.value());
            case PRESENT ->
                result.putIfAbsent(field, Placeholders.createValue(resultType, result.size()));
            case ABSENT -> result.remove(field);
            case UNKNOWN -> {}
          }
        });
    long targetSize = size >= 0 ? size : Math.max(minimumSize, result.size());
    result.keySet().stream()
        .filter(field -> !getField(field).isPresent())
        .sorted(Comparator.comparing(field -> !Placeholders.occursIn(field)))
        .limit(Math.max(0, result.size() - targetSize))
        .toList()
        .forEach(result::remove);
    for (int index = 0; result.size() < targetSize; index++) {
      result.putIfAbsent(
          Placeholders.createName(resultType, index),
          Placeholders.createValue(resultType, result.size()));
    }
    return result.entrySet().stream()
        .map(entry -> new Element(entry.getKey(), entry.getValue()))
        .toList();
  }

  private static BigInteger parseEntryId(Bytes id) {
    String[] parts = id.toUtf8().split("-", 2);
    return new BigInteger(parts[0]).shiftLeft(Long.SIZE).add(new BigInteger(parts[1]));
  }

  private static Cell refineCell(Cell known, Cell observed) {
    return known.equals(Cell.UNKNOWN) || (known.equals(Cell.PRESENT) && observed.isPresent())
        ? observed
        : known;
  }
}
