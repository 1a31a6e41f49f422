package io.raceproof.stores.redis.model;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.codec.FormatException;
import io.raceproof.protocol.event.AccessType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A read-only script that the agent runs before a command whose reply hides its keys' values.
 *
 * <p>For each key it returns {@code [key, type, ttl, size, whole, content]}. A collection of more
 * than 128 elements yields only its size and the fields that the command's arguments name. A key's
 * content is left out if it exceeds 16 KiB. The script never reads a collection that takes over 64
 * KiB of memory, or a field of over 16 KiB, since that would stall the server.
 */
public final class PreImageProbe {
  private static final int MAX_KEY_COUNT = 16;
  private static final int MAX_FIELD_COUNT = 16;
  private static final int MAX_FIELD_LENGTH = 256;
  private static final Set<String> BLIND_WRITES =
      Set.of(
          "SET",
          "SETEX",
          "PSETEX",
          "MSET",
          "HSET",
          "HMSET",
          "ZADD",
          "DEL",
          "UNLINK",
          "RENAME",
          "ZREMRANGEBYSCORE",
          "ZREMRANGEBYRANK");
  private static final Set<String> INDEX_RANGES = Set.of("LRANGE", "ZRANGE", "ZREVRANGE");
  private static final Set<String> POPS =
      Set.of(
          ("LPOP RPOP BLPOP BRPOP LMPOP BLMPOP LMOVE BLMOVE RPOPLPUSH BRPOPLPUSH SPOP "
                  + "ZPOPMIN ZPOPMAX BZPOPMIN BZPOPMAX ZMPOP BZMPOP")
              .split(" ", -1));
  private static final Set<String> MEMBER_COUNTS = Set.of("SCARD", "ZCARD", "HLEN");
  private static final Bytes SCRIPT =
      Bytes.ofUtf8(
          """
      local sizes = {string='STRLEN', hash='HLEN', set='SCARD', zset='ZCARD', list='LLEN', stream='XLEN'}
      local reads = {string={'GET'}, hash={'HGETALL'}, set={'SMEMBERS'},
        zset={'ZRANGE', 0, -1, 'WITHSCORES'}, list={'LRANGE', 0, -1}}
      local lookups = {hash='HGET', set='SISMEMBER', zset='ZSCORE'}
      local images = {}
      for i, key in ipairs(KEYS) do
        local kind = redis.call('TYPE', key).ok
        local size = sizes[kind] and redis.call(sizes[kind], key) or 0
        local read, whole, content, length = reads[kind], 0, {}, 0
        local small = read and size <= (kind == 'string' and 16384 or 128)
        if small and kind ~= 'string' then
          local bytes = redis.pcall('MEMORY', 'USAGE', key, 'SAMPLES', 0)
          small = type(bytes) == 'number' and bytes <= 65536
        end
        if small then
          whole, content = 1, redis.call(read[1], key, unpack(read, 2))
          if kind == 'string' then content = {content} end
        elseif lookups[kind] then
          for j, field in ipairs(ARGV) do
            if kind == 'hash' and redis.call('HSTRLEN', key, field) > 16384 then
              content = {}
              break
            end
            content[2*j-1], content[2*j] = field, redis.call(lookups[kind], key, field)
          end
        end
        for _, value in ipairs(content) do length = length + #tostring(value) end
        if length > 16384 then whole, content = 0, {} end
        images[i] = {key, kind, redis.call('PTTL', key), size, whole, content}
      end
      return images
      """);

  private PreImageProbe() {}

  /** Whether the reply to {@code command} depends on values that it does not reveal. */
  public static boolean isOpaqueRead(RedisCommand command) {
    // In another order, a peek or pop returns the element behind the recorded one.
    if (isPeek(command) || POPS.contains(command.name())) {
      return true;
    }
    CommandSpec spec = CommandTable.findSpec(command);
    AccessType type = spec == null || !spec.opaque() ? null : spec.presumedType();
    return type != null && type.isRead();
  }

  private static boolean isPeek(RedisCommand command) {
    return command.name().equals("LINDEX")
        || (command.name().startsWith("Z") && command.hasKeyword("LIMIT", 3))
        || (INDEX_RANGES.contains(command.name())
            && command.arguments().size() >= 3
            && command.getArgument(1).equals(command.getArgument(2)));
  }

  /** In another order, a request may add a member that a recorded size does or does not include. */
  public static boolean isMemberCount(RedisCommand command) {
    return MEMBER_COUNTS.contains(command.name());
  }

  /** Whether {@code command} destroys a value without revealing it. */
  public static boolean isBlindWrite(RedisCommand command) {
    return BLIND_WRITES.contains(command.name()) && !command.hasKeyword("NX", 1);
  }

  /** Returns the probe for the keys of {@code command}, or null if it has none or too many. */
  public static @Nullable RedisCommand createProbe(RedisCommand command) {
    List<Bytes> keys = CommandTable.findKeys(command);
    if (keys.isEmpty() || keys.size() > MAX_KEY_COUNT) {
      return null;
    }
    List<Bytes> fields =
        command.getArgumentsFrom(RedisScripts.isScript(command) ? 2 + keys.size() : 1).stream()
            .filter(argument -> argument.length() <= MAX_FIELD_LENGTH)
            .limit(MAX_FIELD_COUNT)
            .toList();
    return RedisCommand.of("EVAL", SCRIPT, keys.size(), keys, fields);
  }

  /** Returns a query for the time to live of the first key of {@code command}, if it has one. */
  public static @Nullable RedisCommand createTtlProbe(RedisCommand command) {
    List<Bytes> keys = CommandTable.findKeys(command);
    return keys.isEmpty() ? null : RedisCommand.of("PTTL", keys.get(0));
  }

  /** Whether {@code reply} shows that {@code key} existed, but not its whole content. */
  public static boolean isTruncated(RedisValue reply, Bytes key) {
    return reply.asList().stream()
        .map(RedisValue::asList)
        .anyMatch(
            parts ->
                parts.get(0).asBytes().equals(key)
                    && parts.get(3).asLong() > 0
                    && parts.get(4).asLong() == 0);
  }

  /** Returns the reads that a probe's reply amounts to. */
  public static List<KeyEffect> parseReply(RedisValue reply) {
    List<KeyEffect> effects = new ArrayList<>();
    for (RedisValue image : reply.asList()) {
      List<RedisValue> parts = image.asList();
      if (parts.size() != 6) {
        throw new FormatException("expected 6 elements in a pre-image, found " + parts.size());
      }
      Bytes key = parts.get(0).asBytes();
      String typeName = parts.get(1).asBytes().toUtf8();
      KeyType keyType =
          Arrays.stream(KeyType.values())
              .filter(type -> type.name().equalsIgnoreCase(typeName))
              .findFirst()
              .orElse(KeyType.ANY);
      effects.add(new KeyEffect.Existence(key, !typeName.equals("none")));
      if (keyType != KeyType.ANY) {
        effects.add(new KeyEffect.TtlRead(key, parts.get(2).asLong()));
        if (keyType != KeyType.STRING) {
          effects.add(new KeyEffect.SizeRead(key, keyType, parts.get(3).asLong()));
        }
        if (parts.get(4).asLong() == 1) {
          effects.add(parseWholeContent(key, keyType, parts.get(5).flattenLeaves()));
        } else {
          addLookups(key, keyType, parts.get(5).asList(), effects);
        }
      }
    }
    return effects;
  }

  private static KeyEffect parseWholeContent(Bytes key, KeyType keyType, List<Bytes> content) {
    return switch (keyType) {
      case STRING -> KeyEffect.CellAccess.ofRead(key, keyType, null, Cell.of(content.get(0)));
      case LIST -> new KeyEffect.ListRead(key, 0, content);
      default ->
          new KeyEffect.Selection(
              key,
              keyType,
              FieldCommands.parseCells(content, keyType, keyType != KeyType.SET),
              KeyEffect.Coverage.WHOLE_KEY);
    };
  }

  private static void addLookups(
      Bytes key, KeyType keyType, List<RedisValue> lookups, List<KeyEffect> effects) {
    for (int index = 0; index < lookups.size(); index += 2) {
      RedisValue result = lookups.get(index + 1);
      Cell cell =
          keyType == KeyType.SET ? Cell.ofCount(result.asLong(), 1, keyType) : Cell.ofReply(result);
      effects.add(KeyEffect.CellAccess.ofRead(key, keyType, lookups.get(index).asBytes(), cell));
    }
  }
}
