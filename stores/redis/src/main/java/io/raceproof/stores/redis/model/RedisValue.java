package io.raceproof.stores.redis.model;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.codec.FormatException;
import java.util.List;

/**
 * A RESP2 or RESP3 value, reduced to what every client distinguishes. Simple strings, doubles and
 * big numbers are {@link Text}, booleans are {@link Int}, and a map is an {@link Array} of
 * alternating keys and values. An accessor throws {@link FormatException} for the wrong type.
 */
public sealed interface RedisValue {
  static RedisValue ofTexts(List<Bytes> texts) {
    return new Array(texts.stream().<RedisValue>map(Text::new).toList());
  }

  default boolean isNil() {
    return this == Nil.INSTANCE;
  }

  default long asLong() {
    if (this instanceof Int integer) {
      return integer.value();
    }
    throw new FormatException("expected a RESP integer, found " + getClass().getSimpleName());
  }

  default Bytes asBytes() {
    return this instanceof Text text ? text.value() : Bytes.ofUtf8(Long.toString(asLong()));
  }

  /** Returns an array's elements, nothing for nil, and any other value as a single element. */
  default List<RedisValue> asList() {
    if (this instanceof Array array) {
      return array.elements();
    }
    return isNil() ? List.of() : List.of(this);
  }

  /** Returns the non-nil leaves in order, which hides the nesting that RESP3 adds to pairs. */
  default List<Bytes> flattenLeaves() {
    if (this instanceof Array array) {
      return array.elements().stream()
          .flatMap(element -> element.flattenLeaves().stream())
          .toList();
    }
    return isNil() ? List.of() : List.of(asBytes());
  }

  enum Nil implements RedisValue {
    INSTANCE
  }

  record Int(long value) implements RedisValue {}

  record Text(Bytes value) implements RedisValue {}

  record ErrorReply(String message) implements RedisValue {}

  record Array(List<RedisValue> elements) implements RedisValue {}
}
