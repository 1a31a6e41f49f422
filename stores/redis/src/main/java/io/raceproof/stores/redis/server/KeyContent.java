package io.raceproof.stores.redis.server;

import com.fasterxml.jackson.databind.JsonNode;
import io.raceproof.payload.DisplayText;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.json.Json;
import io.raceproof.protocol.run.StoredValue;
import io.raceproof.protocol.run.StoredValue.Element;
import io.raceproof.protocol.run.StoredValue.Shape;
import io.raceproof.stores.redis.model.KeyType;
import io.raceproof.stores.redis.model.RedisValue;
import io.raceproof.stores.redis.model.Resp;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The whole content of one key.
 *
 * @param elements empty for an absent key. A string and list elements have no name; a stream entry
 *     is named by its id and holds a RESP array
 */
record KeyContent(KeyType type, List<Element> elements) {
  static final KeyContent ABSENT = new KeyContent(KeyType.ANY, List.of());

  static KeyContent ofValues(KeyType type, List<Bytes> values) {
    return new KeyContent(
        type, values.stream().map(value -> new Element(Bytes.EMPTY, value)).toList());
  }

  static KeyContent readFrom(RedisServer server, DatabaseKey key) throws IOException {
    return switch (server.executeOnKey("TYPE", key).asBytes().toUtf8()) {
      case "string" -> ofValues(KeyType.STRING, server.executeOnKey("GET", key).flattenLeaves());
      case "list" ->
          ofValues(KeyType.LIST, server.executeOnKey("LRANGE", key, 0, -1).flattenLeaves());
      case "hash" -> ofPairs(KeyType.HASH, server.executeOnKey("HGETALL", key).flattenLeaves());
      case "zset" ->
          ofPairs(
              KeyType.ZSET,
              server.executeOnKey("ZRANGE", key, 0, -1, "WITHSCORES").flattenLeaves());
      case "set" ->
          new KeyContent(
              KeyType.SET,
              server.executeOnKey("SMEMBERS", key).flattenLeaves().stream()
                  .map(member -> new Element(member, Bytes.EMPTY))
                  .toList());
      case "stream" ->
          new KeyContent(
              KeyType.STREAM,
              server.executeOnKey("XRANGE", key, "-", "+").asList().stream()
                  .map(RedisValue::asList)
                  .map(entry -> new Element(entry.get(0).asBytes(), Resp.encodeValue(entry.get(1))))
                  .toList());
      default -> ABSENT;
    };
  }

  private static KeyContent ofPairs(KeyType type, List<Bytes> leaves) {
    return new KeyContent(
        type,
        IntStream.range(0, leaves.size() / 2)
            .mapToObj(index -> new Element(leaves.get(2 * index), leaves.get(2 * index + 1)))
            .toList());
  }

  /** Writes this content to {@code key}, which must be absent. */
  void writeTo(RedisServer server, DatabaseKey key) throws IOException {
    if (elements.isEmpty()) {
      return;
    }
    switch (type) {
      case STRING, ANY -> server.executeOnKey("SET", key, elements.get(0).value());
      case LIST ->
          server.executeOnKey("RPUSH", key, listArguments(element -> Stream.of(element.value())));
      case SET ->
          server.executeOnKey("SADD", key, listArguments(element -> Stream.of(element.name())));
      case HASH ->
          server.executeOnKey(
              "HSET", key, listArguments(element -> Stream.of(element.name(), element.value())));
      case ZSET ->
          server.executeOnKey(
              "ZADD", key, listArguments(element -> Stream.of(element.value(), element.name())));
      case STREAM -> {
        for (Element entry : elements) {
          server.executeOnKey(
              "XADD", key, entry.name(), Resp.decodeValue(entry.value()).flattenLeaves());
        }
      }
    }
  }

  /** Converts to the oracle's model, without the placeholders that only pad a collection. */
  StoredValue toStoredValue() {
    List<Element> recorded = elements.stream().filter(element -> !isPadding(element)).toList();
    return switch (type) {
      case STRING, ANY -> new StoredValue(Shape.SCALAR, recorded);
      case HASH -> new StoredValue(Shape.FIELDS, recorded);
      case SET, ZSET -> new StoredValue(Shape.MEMBERS, recorded);
      case LIST -> new StoredValue(Shape.SEQUENCE, recorded);
      case STREAM ->
          new StoredValue(
              Shape.SEQUENCE, recorded.stream().map(KeyContent::convertEntryToJson).toList());
    };
  }

  /**
   * Reverses {@link #toStoredValue}. The result keeps this content's padding, and a stream's type.
   */
  KeyContent withValue(StoredValue value) {
    KeyType newType =
        switch (value.shape()) {
          case SCALAR -> KeyType.STRING;
          case FIELDS -> KeyType.HASH;
          case MEMBERS ->
              value.elements().stream().allMatch(member -> member.value().isEmpty())
                  ? KeyType.SET
                  : KeyType.ZSET;
          case SEQUENCE -> type == KeyType.STREAM ? KeyType.STREAM : KeyType.LIST;
        };
    List<Element> result = new ArrayList<>(value.elements());
    if (newType == KeyType.STREAM) {
      result.replaceAll(this::convertJsonToEntry);
    }
    for (int index = 0; newType == type && index < elements.size(); index++) {
      if (isPadding(elements.get(index))) {
        result.add(Math.min(index, result.size()), elements.get(index));
      }
    }
    for (int index = 0; newType == KeyType.STREAM && index < result.size(); index++) {
      result.set(index, new Element(createEntryId(index), result.get(index).value()));
    }
    return new KeyContent(newType, result);
  }

  /** Returns the id of this stream's entry at {@code index}, counting on past the last entry. */
  private Bytes createEntryId(int index) {
    int existingIndex = Math.min(index, elements.size() - 1);
    String[] parts = elements.get(existingIndex).name().toUtf8().split("-", 2);
    return Bytes.ofUtf8(parts[0] + "-" + (Long.parseLong(parts[1]) + index - existingIndex));
  }

  private Element convertJsonToEntry(Element json) {
    // An existing entry has the bytes that its JSON escapes.
    for (Element entry : elements) {
      if (convertEntryToJson(entry).equals(json)) {
        return entry;
      }
    }
    List<Bytes> leaves = new ArrayList<>();
    Json.decodeValue(json.value().unwrap(), JsonNode.class)
        .properties()
        .forEach(
            field -> {
              leaves.add(Bytes.ofUtf8(field.getKey()));
              leaves.add(Bytes.ofUtf8(field.getValue().asText()));
            });
    return new Element(Bytes.EMPTY, Resp.encodeValue(RedisValue.ofTexts(leaves)));
  }

  private boolean isPadding(Element element) {
    return Placeholders.occursIn(
        type == KeyType.LIST || type == KeyType.STREAM ? element.value() : element.name());
  }

  private static Element convertEntryToJson(Element entry) {
    Map<String, String> fields = new TreeMap<>();
    for (Element field :
        ofPairs(KeyType.HASH, Resp.decodeValue(entry.value()).flattenLeaves()).elements) {
      fields.put(DisplayText.escapeBytes(field.name()), DisplayText.escapeBytes(field.value()));
    }
    return new Element(Bytes.EMPTY, Bytes.wrap(Json.encodeValue(fields)));
  }

  private List<Bytes> listArguments(Function<Element, Stream<Bytes>> mapper) {
    return elements.stream().flatMap(mapper).toList();
  }
}
