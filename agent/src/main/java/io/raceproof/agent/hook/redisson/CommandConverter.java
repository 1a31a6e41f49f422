package io.raceproof.agent.hook.redisson;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.raceproof.agent.memory.BoundedCache;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.stores.redis.model.RedisCommand;
import io.raceproof.stores.redis.model.RedissonCommands;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Converts Redisson's commands to the ones that events hold. Thread-safe. */
final class CommandConverter {

  /** A client's UUID and a thread id. An application's arguments are encoded, never strings. */
  private static final Pattern LOCK_HOLDER = Pattern.compile("[0-9a-f-]{36}:-?\\d+(:write)?");

  private static final Map<String, String> MAP_COMMANDS_BY_SCRIPT =
      Map.of(
          "local v = redis.call('hget', KEYS[1], ARGV[1]); "
              + "redis.call('hset', KEYS[1], ARGV[1], ARGV[2]); return v",
          RedissonCommands.PUT,
          "if redis.call('hsetnx', KEYS[1], ARGV[1], ARGV[2]) == 1 then return nil "
              + "else return redis.call('hget', KEYS[1], ARGV[1]) end",
          RedissonCommands.PUT_IF_ABSENT,
          "local v = redis.call('hget', KEYS[1], ARGV[1]); "
              + "redis.call('hdel', KEYS[1], ARGV[1]); return v",
          RedissonCommands.REMOVE);

  private static final BoundedCache<String, String> SCRIPTS_BY_DIGEST = new BoundedCache<>();

  private CommandConverter() {}

  /** Makes an EVALSHA of Redisson's script cache convert to the EVAL that it replaces. */
  static void addScript(String digest, String script) {
    if (SCRIPTS_BY_DIGEST.get(digest) == null) {
      SCRIPTS_BY_DIGEST.put(digest, script, 2L * digest.length() + script.length());
    }
  }

  /** Returns null for a lock's own maintenance: renewals, and updates of its auxiliary keys. */
  static @Nullable RedisCommand convertCommand(
      org.redisson.client.protocol.RedisCommand<?> command, Object[] parameters) {
    String name = command.getName();
    if (name.startsWith("EVAL") && parameters[0] instanceof String source) {
      String script = name.startsWith("EVALSHA") ? SCRIPTS_BY_DIGEST.get(source) : source;
      if (script != null) {
        return convertScript(script, parameters);
      }
    } else if (name.equals("DEL") && parameters.length == 1 && isAuxiliaryKey(parameters[0])) {
      return null;
    } else if ((name.equals("HEXISTS") || name.equals("HGET")) && isLockHolder(parameters[1])) {
      return new RedisCommand(RedissonCommands.IS_HELD, encodeRange(parameters, 0, 1));
    }
    List<Bytes> arguments = encodeRange(parameters, 0, parameters.length);
    if (command.getSubName() != null) {
      arguments.add(0, Bytes.ofUtf8(command.getSubName()));
    }
    return new RedisCommand(name.toUpperCase(Locale.ROOT), arguments);
  }

  /** {@code parameters} are the script or its digest, the key count, the keys and the arguments. */
  private static @Nullable RedisCommand convertScript(String script, Object[] parameters) {
    String mapCommand = MAP_COMMANDS_BY_SCRIPT.get(script);
    int argumentIndex = 2 + Integer.parseInt(encodeParameter(parameters[1]).toUtf8());
    if (mapCommand != null && argumentIndex == 3) {
      return new RedisCommand(mapCommand, encodeRange(parameters, 2, parameters.length));
    }
    boolean namesHolder = false;
    for (int index = argumentIndex; index < parameters.length; index++) {
      namesHolder |= isLockHolder(parameters[index]);
    }
    // A fenced lock also increments its token, which only a pre-image can seed.
    if (namesHolder && !script.contains("'incr'")) {
      return convertLockScript(script, parameters, argumentIndex);
    }
    return RedisCommand.of("EVAL", script, encodeRange(parameters, 1, parameters.length));
  }

  private static @Nullable RedisCommand convertLockScript(
      String script, Object[] parameters, int argumentIndex) {
    Bytes key = encodeParameter(parameters[2]);
    boolean readLock = false;
    for (int index = 3; index < argumentIndex; index++) {
      readLock |= parameters[index].toString().endsWith(":rwlock_timeout");
    }
    List<String> mode = readLock ? List.of(RedissonCommands.READ_MODE) : List.of();
    if (script.contains("KEYS[1], ARGV[2], 1)")) {
      return RedisCommand.of(RedissonCommands.LOCK, key, parameters[argumentIndex], mode);
    }
    return script.contains("'hincrby'")
        ? RedisCommand.of(RedissonCommands.UNLOCK, key, mode)
        : null;
  }

  private static boolean isLockHolder(@Nullable Object parameter) {
    return parameter instanceof String text && LOCK_HOLDER.matcher(text).matches();
  }

  private static boolean isAuxiliaryKey(@Nullable Object parameter) {
    return parameter instanceof String key && RedissonCommands.isAuxiliaryKey(key);
  }

  private static List<Bytes> encodeRange(Object[] parameters, int fromIndex, int toIndex) {
    List<Bytes> encoded = new ArrayList<>(toIndex - fromIndex + 1);
    for (int index = fromIndex; index < toIndex; index++) {
      encoded.add(encodeParameter(parameters[index]));
    }
    return encoded;
  }

  private static Bytes encodeParameter(@Nullable Object parameter) {
    if (parameter instanceof ByteBuf buffer) {
      return Bytes.wrap(ByteBufUtil.getBytes(buffer));
    } else if (parameter instanceof byte[] array) {
      return Bytes.wrap(array.clone());
    }
    return parameter == null ? Bytes.EMPTY : Bytes.ofUtf8(parameter.toString());
  }
}
