package io.raceproof.stores.redis.model;

import io.raceproof.protocol.codec.Bytes;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Identifies Lua scripts. */
public final class RedisScripts {
  private RedisScripts() {}

  public static boolean isScript(RedisCommand command) {
    return command.name().startsWith("EVAL") || command.name().startsWith("FCALL");
  }

  public static boolean isMissingScript(@Nullable RedisValue reply) {
    return reply instanceof RedisValue.ErrorReply error && error.message().startsWith("NOSCRIPT");
  }

  /** Returns the index of the script body in an EVAL or SCRIPT LOAD, and otherwise -1. */
  public static int findBodyIndex(RedisCommand command) {
    return switch (command.name()) {
      case "EVAL", "EVAL_RO" -> 0;
      case "SCRIPT" -> command.isKeyword(0, "LOAD") ? 1 : -1;
      default -> -1;
    };
  }

  /** Returns the lower-case digest that an EVALSHA names, and null for any other command. */
  public static @Nullable String findDigest(RedisCommand command) {
    return command.name().startsWith("EVALSHA")
        ? command.getArgument(0).toUtf8().toLowerCase(Locale.ROOT)
        : null;
  }

  public static String computeDigest(Bytes body) {
    try {
      return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-1").digest(body.unwrap()));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the JDK has no SHA-1 provider", e);
    }
  }
}
