package io.raceproof.agent.hook.redis;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.agent.redact.Redactor;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.stores.redis.model.RedisCommand;
import io.raceproof.stores.redis.model.RedisRequest;
import io.raceproof.stores.redis.model.RedisValue;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyNamesTest {
  private final RedisRedaction redaction =
      new RedisRedaction(Redactor.createObserved(List.of(), secret -> {}));

  @ParameterizedTest
  @CsvSource({
    "SET auth:password:7, GET auth:password:7, hunter2",
    "SET shop:api_key:7, GET shop:api_key:7, Xq7Lm2Vt9Rw",
    "SET auth:refresh_token:7, GET auth:refresh_token:7, Xq7Lm2Vt9RwXq7Lm2Vt9Rw",
    "SET auth:otp:ann, GET auth:otp:ann, 482913",
    "SET auth:pin:7, GET auth:pin:7, 4829",
    "EVALSHA abc 1 otp:7, EVALSHA def 1 otp:7, 482913",
    "LPUSH user:7:password, LPOP user:7:password, Xq7Lm2Vt9Rw",
    "SADD user:7:api_key, SPOP user:7:api_key, Xq7Lm2Vt9Rw",
    "ZADD user:7:api_keys 5, ZRANDMEMBER user:7:api_keys, Xq7Lm2Vt9Rw",
    "HSET otp 7, HGET otp 7, 482913",
    "HSET otp:7 code, HGET otp:7 code, 482913"
  })
  void givesAWriteAndItsReadTheSameToken(String write, String read, String secret) {
    Bytes token = redactLastArgument(write + " " + secret);

    assertThat(token.toUtf8()).isNotEqualTo(secret);
    assertThat(
            redaction.redactReply(
                RedisRequest.of(parseCommand(read)), new RedisValue.Text(Bytes.ofUtf8(secret))))
        .isEqualTo(new RedisValue.Text(token));
  }

  @ParameterizedTest
  @CsvSource({
    "SET calls:api_key:7, 15000",
    "SET plan:api_key:7, gold",
    "SET attempts:otp:7, 1234",
    "SET likes:pin:7, 1234",
    "SET auth:password:attempts, 1234",
    "EVALSHA abc 1 api_key:7, 60000",
    "LPUSH queue:otp, 482913",
    "SADD pin:7, 482913",
    "HSET api_key:7 plan, enterprise"
  })
  void keepsCountsIdsAndStates(String write, String value) {
    assertThat(redactLastArgument(write + " " + value).toUtf8()).isEqualTo(value);
  }

  private Bytes redactLastArgument(String command) {
    List<Bytes> arguments = redaction.redactCommand(parseCommand(command)).arguments();
    return arguments.get(arguments.size() - 1);
  }

  private static RedisCommand parseCommand(String text) {
    String[] words = text.split(" ", -1);
    return new RedisCommand(words[0], Stream.of(words).skip(1).map(Bytes::ofUtf8).toList());
  }
}
