package io.raceproof.stores.redis.server;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.stores.redis.model.KeyType;
import io.raceproof.stores.redis.model.RedisValue;
import io.raceproof.stores.redis.model.Resp;
import java.util.List;

/**
 * Marks data that is known to exist but whose content was not recorded. Placeholders make sizes and
 * existence checks right, and a run that reads one is inconclusive.
 */
final class Placeholders {
  private static final String PREFIX = "<not recorded";

  static final Bytes VALUE = Bytes.ofUtf8(PREFIX + ">");

  static final List<String> ALTERNATIVES = List.of("808000001", "1");

  private Placeholders() {}

  static Bytes createName(KeyType type, int index) {
    return Bytes.ofUtf8(type == KeyType.STREAM ? "0-" + (index + 1) : PREFIX + " " + index + ">");
  }

  /** Scores increase with {@code index}, which keeps members in their observed order. */
  static Bytes createValue(KeyType type, int index) {
    return switch (type) {
      case SET -> Bytes.EMPTY;
      case ZSET -> Bytes.ofUtf8(Integer.toString(index + 1));
      case STREAM -> Resp.encodeValue(RedisValue.ofTexts(List.of(VALUE, VALUE)));
      default -> VALUE;
    };
  }

  static boolean occursIn(Bytes bytes) {
    return bytes.toUtf8().contains(PREFIX);
  }
}
