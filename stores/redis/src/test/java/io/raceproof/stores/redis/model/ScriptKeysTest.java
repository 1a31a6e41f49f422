package io.raceproof.stores.redis.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScriptKeysTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      return redis.call('incrby', ARGV[1], ARGV[2])                        | UPDATE a       | false
      redis.pcall("GET", "limit:" .. KEYS[1] .. ':' .. tostring(ARGV[2]))  | READ limit:k:b | false
      local id = ARGV[1] local key = 'x:' .. id redis.call('del', key)     | UPDATE x:a     | false
      redis.call('get', 'switch') redis.call('set', 'switch', 1)           | UPDATE switch  | false
      redis.call(ARGV[2], ARGV[1])                                         | UPDATE a       | false
      redis.call('get', 'a--b') -- redis.call('get', 'c')                  | READ a--b      | false
      local key = KEYS[1]; if redis.call('get', key) == ARGV[1] then end   | ``             | false
      for _, key in ipairs(KEYS) do redis.call('del', key) end             | ``             | false
      for i = 1, #KEYS do redis.call('del', KEYS[i]) end                   | ``             | false
      redis.call('del', unpack(KEYS))                                      | ``             | false
      redis.call('publish', ARGV[1], 1) redis.call('time')                 | ``             | false
      redis.call('get', ARGV[3])                                           | ``             | false
      local id = redis.call('lpop', KEYS[1]) redis.call('del', 'x:' .. id) | ``             | true
      local key = 'a' key = 'b' redis.call('get', key)                     | ``             | true
      local key = ARGV[1] or 'b' redis.call('get', key)                    | ``             | true
      local first, key = 'a', 'b' redis.call('get', key)                   | ``             | true
      local key = key .. 'a' redis.call('get', key)                        | ``             | true
      redis.call('get', string.format('x:%s', ARGV[1]))                    | ``             | true
      redis.call('get', KEYS[i] .. ':x')                                   | ``             | true
      """)
  void findsUndeclaredKeys(String body, String expectedEffects, boolean expectsUnknownKey) {
    ScriptKeys keys = ScriptKeys.parseScript(body);

    assertThat(
            keys.listEffects(RedisCommand.of("EVAL", body, 1, "k", "a", "b")).stream()
                .map(effect -> effect.type() + " " + effect.key().toUtf8())
                .collect(Collectors.joining(", ")))
        .isEqualTo(expectedEffects);
    assertThat(keys.hasUnknownKey()).isEqualTo(expectsUnknownKey);
  }

  @Test
  @Timeout(60)
  void parsesALongScriptWithNestedVariables() {
    StringBuilder body = new StringBuilder("local v0 = 'x'\n");
    for (int index = 1; index <= 20_000; index++) {
      body.append(
          "local v%1$d = v%2$d .. v%2$d redis.call('get', v%1$d)\n".formatted(index, index - 1));
    }

    assertThat(ScriptKeys.parseScript(body.toString()).hasUnknownKey()).isTrue();
  }

  @Test
  void noticesAScriptThatSelectsItsKeys() {
    assertThat(
            ScriptKeys.parseScript("redis.call('del', unpack(redis.call('KEYS', ARGV[1])))")
                .selectsKeys())
        .isTrue();
    assertThat(ScriptKeys.parseScript("return redis.call('flushdb')").selectsKeys()).isTrue();
    assertThat(ScriptKeys.parseScript("return redis.call('hkeys', KEYS[1])").selectsKeys())
        .isFalse();
  }
}
