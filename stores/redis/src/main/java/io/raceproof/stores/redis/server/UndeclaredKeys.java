package io.raceproof.stores.redis.server;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.stores.redis.model.RedissonCommands;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * The keys that scripts use without declaring them. No recording shows their values. {@code
 * frozen-clock.lua} writes each use to the server's log.
 */
final class UndeclaredKeys {
  private static final Pattern LOG_LINE =
      Pattern.compile("undeclared key of ([A-Z]+): ((?:\\p{XDigit}{2})++)");

  /** After one of these, the run knows the whole value. */
  private static final Set<String> REPLACEMENTS = Set.of("SET", "SETEX", "PSETEX", "DEL", "UNLINK");

  /** These return no stored value. */
  private static final Pattern BLIND_WRITE =
      Pattern.compile(
          "P?EXPIRE(AT)?|PERSIST|HM?SET|HDEL|[SZX]ADD|[SZL]REM|[LR]PUSH|[LX]TRIM|S?PUBLISH");

  private UndeclaredKeys() {}

  /**
   * Returns the keys that scripts read before replacing them, according to one run's {@code log}.
   */
  static Set<Bytes> findReads(String log) {
    Set<Bytes> replaced = new HashSet<>();
    Set<Bytes> reads = new LinkedHashSet<>();
    for (MatchResult line : LOG_LINE.matcher(log).results().toList()) {
      String name = line.group(1);
      Bytes key = Bytes.wrap(HexFormat.of().parseHex(line.group(2)));
      if (REPLACEMENTS.contains(name)) {
        replaced.add(key);
      } else if (!BLIND_WRITE.matcher(name).matches()
          && !replaced.contains(key)
          && !RedissonCommands.isAuxiliaryKey(key.toUtf8())) {
        reads.add(key);
      }
    }
    return reads;
  }
}
