package io.raceproof.redaction.redis;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.redaction.Redactor;
import io.raceproof.stores.redis.model.RedisCommand;
import io.raceproof.stores.redis.model.RedisRequest;
import io.raceproof.stores.redis.model.RedisValue;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** In each case {@code %s} is a secret that must get its usual token, and all else must stay. */
class SecretsInKeysTest {
  private static final String SECRET = "Zq7Lm2Vt9RwHk3Jd8sLp2Q";
  private static final String TOKEN =
      new String(createRedactor().redactField("password", SECRET.getBytes(UTF_8)), UTF_8);

  private final RedisRedaction redaction =
      new RedisRedaction(createRedactor(), command -> ScriptNames.NONE);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INCR rate:api_key:{%s}:minute",
        "INCR rate:{api_key}:%s",
        "INCR rate:{api_key:%s}:minute",
        "INCR {rate:api_key}:%s",
        "GET session:summaryOfTheQuarter2024",
        "GET session:{%s}",
        "GET session:%s",
        "GET order:{Hk3Jd8sLp2Qw9Tr0ub4dor}",
        "GET otp:{7101}",
        "HGET api_keys %s",
        "HSET user:7:api_keys %s 7",
        "HINCRBY sessions %s 1",
        "HDEL refresh_tokens stripe_production_key %s",
        "HGET api_key:7 lastUsedAtEpochMsInUtc",
        "HGET orders Hk3Jd8sLp2Qw9Tr0ub4dor"
      })
  void redactsOnlyTheSecretOfACommand(String command) {
    assertThat(redaction.redactCommand(parseCommand(command.formatted(SECRET))))
        .isEqualTo(parseCommand(command.formatted(TOKEN)));
  }

  @ParameterizedTest
  @CsvSource({
    "HGETALL api_keys, %s 7",
    "HKEYS api_keys, %s stripe",
    "HKEYS sessions, stripe %s",
    "HRANDFIELD sessions 2, stripe %s",
    "HRANDFIELD sessions 1 WITHVALUES, %s 7",
    "HSCAN sessions 0 NOVALUES, stripe %s"
  })
  void redactsOnlyTheSecretFieldOfAReply(String command, String reply) {
    assertThat(
            redaction.redactReply(
                RedisRequest.of(parseCommand(command)), parseReply(reply.formatted(SECRET))))
        .isEqualTo(parseReply(reply.formatted(TOKEN)));
  }

  @Test
  void redactsASessionIdWithFewCapitals() {
    String id = "Zq7e6sa2pcUXdczhg58fpd";

    assertThat(createRedactor().redactText("session:" + id))
        .startsWith("session:")
        .doesNotContain(id);
  }

  private static Redactor createRedactor() {
    return Redactor.createObserved(List.of(), secret -> {});
  }

  private static RedisCommand parseCommand(String line) {
    String[] words = line.split(" ", -1);
    return new RedisCommand(words[0], Stream.of(words).skip(1).map(Bytes::ofUtf8).toList());
  }

  private static RedisValue parseReply(String line) {
    return new RedisValue.Array(
        Stream.of(line.split(" ", -1))
            .<RedisValue>map(word -> new RedisValue.Text(Bytes.ofUtf8(word)))
            .toList());
  }
}
