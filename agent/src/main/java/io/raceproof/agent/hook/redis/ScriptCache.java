package io.raceproof.agent.hook.redis;

import io.raceproof.agent.memory.AgentMemory;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.stores.redis.model.RedisCommand;
import io.raceproof.stores.redis.model.RedisRequest;
import io.raceproof.stores.redis.model.RedisScripts;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The scripts that this process has sent, so that each EVALSHA event can carry its body.
 * Thread-safe.
 */
final class ScriptCache {
  private static final int MAX_TOTAL_BYTES = 2 << 20;
  private static final long ENTRY_BYTES = 192;
  private static final Map<String, Bytes> BODIES_BY_DIGEST = new ConcurrentHashMap<>();
  private static final Map<Bytes, ScriptNames> NAMES_BY_BODY = new ConcurrentHashMap<>();
  private static final AtomicLong TOTAL_BYTES = new AtomicLong();

  private ScriptCache() {}

  static void addScript(RedisCommand command) {
    int bodyIndex = RedisScripts.findBodyIndex(command);
    if (bodyIndex >= 0 && TOTAL_BYTES.get() < MAX_TOTAL_BYTES) {
      Bytes body = command.getArgument(bodyIndex);
      if (body.length() < MAX_TOTAL_BYTES - TOTAL_BYTES.get()
          && !NAMES_BY_BODY.containsKey(body)
          && NAMES_BY_BODY.putIfAbsent(body, ScriptNames.parseScript(body.toUtf8())) == null) {
        BODIES_BY_DIGEST.put(RedisScripts.computeDigest(body), body);
        TOTAL_BYTES.addAndGet(ENTRY_BYTES + body.length());
        AgentMemory.getBudget().addBytes(ENTRY_BYTES + body.length());
      }
    }
  }

  /** Returns the names in the script that {@code command} runs, if its body is known. */
  static ScriptNames findNames(RedisCommand command) {
    int bodyIndex = RedisScripts.findBodyIndex(command);
    String digest = bodyIndex < 0 ? RedisScripts.findDigest(command) : null;
    Bytes body =
        bodyIndex >= 0
            ? command.getArgument(bodyIndex)
            : digest == null ? null : BODIES_BY_DIGEST.get(digest);
    if (body == null) {
      return ScriptNames.NONE;
    }
    ScriptNames names = NAMES_BY_BODY.get(body);
    return names == null ? ScriptNames.parseScript(body.toUtf8()) : names;
  }

  static List<Bytes> findScripts(RedisRequest request, RedisRedaction redaction) {
    List<Bytes> scripts = new ArrayList<>();
    for (RedisCommand command : request.commands()) {
      String digest = RedisScripts.findDigest(command);
      Bytes body = digest == null ? null : BODIES_BY_DIGEST.get(digest);
      if (body != null) {
        scripts.add(redaction.redactScript(body));
      }
    }
    return scripts;
  }
}
