package io.raceproof.agent.hook.redis;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.stores.redis.model.RedisCommand;
import io.raceproof.stores.redis.model.RedisScripts;
import io.raceproof.stores.redis.model.ScriptKeys;
import io.raceproof.testsupport.KnownBug;
import org.junit.jupiter.api.Test;

class ScriptCacheTest {
  @Test
  void sentScriptShowsItsUndeclaredKeyToEvalsha() {
    String body = "redis.call('del', 'sent:' .. ARGV[1])";
    ScriptCache.addScript(RedisCommand.of("EVAL", body, 0, "7"));

    assertThat(showsUndeclaredKey(body)).isTrue();
  }

  @Test
  @KnownBug("unsent-script")
  void undeclaredKeyOfAnUnsentScriptIsRecordedOrCounted() {
    assertThat(showsUndeclaredKey("redis.call('del', 'unsent:' .. ARGV[1])")).isTrue();
  }

  private static boolean showsUndeclaredKey(String body) {
    RedisCommand command =
        RedisCommand.of("EVALSHA", RedisScripts.computeDigest(Bytes.ofUtf8(body)), 0, "7");
    ScriptKeys keys = ScriptCache.findKeys(command);
    return keys.hasUnknownKey() || !keys.listEffects(command).isEmpty();
  }
}
