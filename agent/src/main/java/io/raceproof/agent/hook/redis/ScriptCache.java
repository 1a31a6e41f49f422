package io.raceproof.agent.hook.redis;

import io.raceproof.agent.memory.AgentMemory;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.redaction.Redactor;
import io.raceproof.redaction.redis.RedisRedaction;
import io.raceproof.redaction.redis.ScriptNames;
import io.raceproof.stores.redis.model.RedisCommand;
import io.raceproof.stores.redis.model.RedisRequest;
import io.raceproof.stores.redis.model.RedisScripts;
import io.raceproof.stores.redis.model.ScriptKeys;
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
  private static final Map<Bytes, ParsedScript> SCRIPTS_BY_BODY = new ConcurrentHashMap<>();
  private static final AtomicLong TOTAL_BYTES = new AtomicLong();

  private record ParsedScript(ScriptNames names, ScriptKeys keys) {
    static final ParsedScript NONE = new ParsedScript(ScriptNames.NONE, ScriptKeys.NONE);

    static ParsedScript of(Bytes body) {
      String text = body.toUtf8();
      return new ParsedScript(ScriptNames.parseScript(text), ScriptKeys.parseScript(text));
    }
  }

  private ScriptCache() {}

  static void addScript(RedisCommand command) {
    int bodyIndex = RedisScripts.findBodyIndex(command);
    if (bodyIndex >= 0 && TOTAL_BYTES.get() < MAX_TOTAL_BYTES) {
      Bytes body = command.getArgument(bodyIndex);
      if (body.length() < MAX_TOTAL_BYTES - TOTAL_BYTES.get()
          && !SCRIPTS_BY_BODY.containsKey(body)
          && SCRIPTS_BY_BODY.putIfAbsent(body, ParsedScript.of(body)) == null) {
        BODIES_BY_DIGEST.put(RedisScripts.computeDigest(body), body);
        TOTAL_BYTES.addAndGet(ENTRY_BYTES + body.length());
        AgentMemory.getBudget().addBytes(ENTRY_BYTES + body.length());
      }
    }
  }

  /** Returns a redaction that knows the names in the cached scripts. */
  static RedisRedaction createRedaction(Redactor redactor) {
    return new RedisRedaction(redactor, command -> findScript(command).names());
  }

  /** Returns the undeclared keys of the script that {@code command} runs, if its body is known. */
  static ScriptKeys findKeys(RedisCommand command) {
    return RedisScripts.isScript(command) ? findScript(command).keys() : ScriptKeys.NONE;
  }

  private static ParsedScript findScript(RedisCommand command) {
    int bodyIndex = RedisScripts.findBodyIndex(command);
    String digest = bodyIndex < 0 ? RedisScripts.findDigest(command) : null;
    Bytes body =
        bodyIndex >= 0
            ? command.getArgument(bodyIndex)
            : digest == null ? null : BODIES_BY_DIGEST.get(digest);
    if (body == null) {
      return ParsedScript.NONE;
    }
    ParsedScript script = SCRIPTS_BY_BODY.get(body);
    return script == null ? ParsedScript.of(body) : script;
  }

  static List<Bytes> findScripts(RedisRequest request, RedisRedaction redaction) {
    List<Bytes> scripts = new ArrayList<>();
    for (int index = 0; index < request.commands().size(); index++) {
      String digest = RedisScripts.findDigest(request.commands().get(index));
      Bytes body = digest == null ? null : BODIES_BY_DIGEST.get(digest);
      if (body != null) {
        scripts.add(redaction.redactScript(body));
      }
    }
    return scripts;
  }
}
