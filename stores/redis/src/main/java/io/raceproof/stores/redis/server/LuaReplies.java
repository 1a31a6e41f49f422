package io.raceproof.stores.redis.server;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.stores.redis.model.RedisCommand;
import io.raceproof.stores.redis.model.RedisPoll;
import io.raceproof.stores.redis.model.RedisValue;
import io.raceproof.stores.redis.model.Resp;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Builds commands that make the server send a given reply and touch no key. */
final class LuaReplies {
  static final RedisCommand OK = createScript("{ok='OK'}");

  private LuaReplies() {}

  static RedisCommand createReply(RedisValue reply) {
    return createScript(formatLiteral(reply));
  }

  /** Returns the command for a reply to XREAD or XREADGROUP, which is a map only in RESP3. */
  static RedisCommand createStreamsReply(List<RedisPoll.Message> messages, boolean resp3) {
    if (messages.isEmpty()) {
      return RedisCommand.of("XREAD", "STREAMS", Placeholders.VALUE, "$");
    }
    Map<Bytes, List<RedisValue>> entriesByKey = new LinkedHashMap<>();
    for (RedisPoll.Message message : messages) {
      entriesByKey
          .computeIfAbsent(message.key(), unused -> new ArrayList<>())
          .add(
              new RedisValue.Array(
                  List.of(
                      new RedisValue.Text(message.identity()),
                      Resp.decodeValue(message.detail()))));
    }
    List<String> streams = new ArrayList<>();
    entriesByKey.forEach(
        (key, entries) -> {
          String literal = formatLiteral(new RedisValue.Array(entries));
          streams.add(
              resp3
                  ? "[" + quoteBytes(key) + "]=" + literal
                  : "{" + quoteBytes(key) + "," + literal + "}");
        });
    String table = "{" + String.join(",", streams) + "}";
    return createScript(resp3 ? "{map=" + table + "}" : table);
  }

  private static RedisCommand createScript(String literal) {
    return RedisCommand.of("EVAL", "return " + literal, 0);
  }

  private static String formatLiteral(RedisValue value) {
    if (value instanceof RedisValue.Array array) {
      return array.elements().stream()
          .map(LuaReplies::formatLiteral)
          .collect(Collectors.joining(",", "{", "}"));
    } else if (value instanceof RedisValue.ErrorReply error) {
      return "{err=" + quoteBytes(Bytes.ofUtf8(error.message())) + "}";
    } else if (value instanceof RedisValue.Int integer) {
      return Long.toString(integer.value());
    }
    return value.isNil() ? "false" : quoteBytes(value.asBytes());
  }

  private static String quoteBytes(Bytes bytes) {
    StringBuilder quoted = new StringBuilder("'");
    for (byte next : bytes.unwrap()) {
      quoted.append('\\').append(next & 0xff);
    }
    return quoted.append('\'').toString();
  }
}
