package io.raceproof.agent.hook.redis;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.redaction.Redactor;
import io.raceproof.redaction.redis.OverwrittenValues;
import io.raceproof.redaction.redis.RedisRedaction;
import io.raceproof.stores.redis.model.RedisCommand;
import io.raceproof.stores.redis.model.RedisRequest;
import io.raceproof.stores.redis.model.RedisScripts;
import io.raceproof.stores.redis.model.RedisValue;
import io.raceproof.testsupport.KnownBug;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class KeyNamesTest {
  private final RedisRedaction redaction = createRedaction();

  @ParameterizedTest
  @CsvSource({
    "SET auth:password:7, GET auth:password:7, hunter2",
    "SET shop:api_key:7, GET shop:api_key:7, Xq7Lm2Vt9Rw",
    "SET auth:refresh_token:7, GET auth:refresh_token:7, Xq7Lm2Vt9RwXq7Lm2Vt9Rw",
    "SET auth:otp:ann, GET auth:otp:ann, 482913",
    "SET auth:pin:7, GET auth:pin:7, 4829",
    "SET password::7, GET password::7, hunter2",
    "EVALSHA abc 1 otp:7, EVALSHA def 1 otp:7, 482913",
    "LPUSH user:7:password, LPOP user:7:password, Xq7Lm2Vt9Rw",
    "SADD user:7:api_key, SPOP user:7:api_key, Xq7Lm2Vt9Rw",
    "ZADD user:7:api_keys 5, ZRANDMEMBER user:7:api_keys, Xq7Lm2Vt9Rw",
    "SETEX otp:login:7 60, GET otp:login:7, 482913",
    "SET shop:otp:login:sms:ann, GET shop:otp:login:sms:ann, 482913",
    "SET otp:42:7, GET otp:42:7, 482913",
    "SET otp:7:code, GET otp:7:code, 482913",
    "SET apiKeys::7, GET apiKeys::7, Xq7Lm2Vt9Rw",
    "SET api_key:stripe:7, GETRANGE api_key:stripe:7 0 -1, Xq7Lm2Vt9Rw",
    "PUBLISH otp:7, GET otp:7, 482913",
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

  @Test
  @KnownBug("unnamed-secret")
  void redactsASecretWhoseNameOnlyItsWriterSaw() {
    Bytes secret = Bytes.ofUtf8("hunter2");
    Bytes token = redactLastArgument("HSET setting:7 name smtp_password value hunter2");

    assertThat(redactFirstReply(parseCommand("HGET setting:7 value"), new RedisValue.Text(secret)))
        .isEqualTo(new RedisValue.Text(token));
  }

  @Test
  @KnownBug("uuid-token")
  void redactsAUuidInTheKeyOfARefreshToken() {
    String token = "3f2b8c1e-9d4a-4e7b-8a6c-5d1e0f9b7a23";

    assertThat(redactLastArgument("GET refresh_token:" + token).toUtf8()).doesNotContain(token);
  }

  @Test
  @KnownBug("uuid-token")
  void omitsAPreImageThatHoldsAUuidToken() {
    RedisValue preImage = new RedisValue.Text(Bytes.ofUtf8("3f2b8c1e-9d4a-4e7b-8a6c-5d1e0f9b7a23"));
    RedisRequest write = RedisRequest.of(parseCommand("SET grant:7 revoked"));

    assertThat(OverwrittenValues.mayHoldToken(write, preImage, preImage)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "SET calls:api_key:7, 15000",
    "SET plan:api_key:7, gold",
    "SET attempts:otp:7, 1234",
    "SET otp:attempts:login:7, 1234",
    "SET attempts:otp:login:7, 1234",
    "SET otp:7:user, 1234",
    "SET api_key:plan:7, enterprise",
    "SET password:reset:7, 3f2b8c1e-1111-4222-8333-944455556666",
    "SET pin:likes:7, 1234",
    "HSET item:7 name password sku, Xq7Lm2Vt9Rw",
    "HSET setting:7 name theme value, Xq7Lm2Vt9Rw",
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

  @ParameterizedTest
  @ValueSource(ints = {5, 20})
  void namesAValueByALongField(int packageCount) {
    String field = "sessionAttr:" + "checkout.".repeat(packageCount) + "Settings.password";

    givesAWriteAndItsReadTheSameToken("HSET cart:7 " + field, "HGET cart:7 " + field, "hunter2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"apiKey::", "shop::apiKey::", "shop:resetToken::"})
  void redactsTheSegmentAfterACacheName(String prefix) {
    String secret = "Xq7Lm2Vt9RwXq7Lm2Vt9Rw";

    assertThat(redactLastArgument("GET " + prefix + secret).toUtf8())
        .startsWith(prefix)
        .doesNotContain(secret);
    assertThat(redactLastArgument("GET " + prefix + "7012").toUtf8()).isEqualTo(prefix + "7012");
  }

  @Test
  void namesAValueByItsSibling() {
    String token = redactLastArgument("HSET setting:7 name smtp_password value hunter2").toUtf8();

    assertThat(token).isNotEqualTo("hunter2");
    assertThat(
            redactFirstReply(
                parseCommand("HGETALL setting:7"),
                createArray("value", "hunter2", "name", "smtp_password")))
        .isEqualTo(createArray("value", token, "name", "smtp_password"));
    assertThat(
            redactFirstReply(
                parseCommand("HMGET setting:7 name value"),
                createArray("smtp_password", "hunter2")))
        .isEqualTo(createArray("smtp_password", token));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "redis.call('hset', KEYS[1], 'plan', ARGV[1], 'password', ARGV[2])",
        "local p = ARGV[2] redis.call('hset', KEYS[1], 'password', p)",
        "local token = ARGV[1] local password = ARGV[2]",
        "return redis.call('hget', KEYS[1], 'password') == ARGV[2]",
        "local p = redis.call('HGET', KEYS[1], 'password') return p ~= ARGV[2]"
      })
  void namesAnArgumentByItsScript(String body) {
    String owner = "3f2b8c1e-1111-4222-8333-944455556666";
    RedisCommand command = createCommand("EVAL", body, "1", "user:7", owner, "hunter2");
    ScriptCache.addScript(command);
    String digest = RedisScripts.computeDigest(Bytes.ofUtf8(body));
    String token = redactLastArgument("EVALSHA " + digest + " 1 user:7 a hunter2").toUtf8();

    assertThat(token).isNotEqualTo("hunter2");
    assertThat(createRedaction().redactCommand(command))
        .isEqualTo(createCommand("EVAL", body, "1", "user:7", owner, token));
  }

  /** The field is {@code password} as plain text and as a Kryo string. */
  @ParameterizedTest
  @ValueSource(strings = {"70617373776f7264", "0370617373776f72e4"})
  void namesArgumentsAndTheReplyByAFieldThatIsAnArgument(String fieldHex) {
    String body =
        "local v = redis.call('hget', KEYS[1], ARGV[2]) if v == ARGV[3] then"
            + " redis.call('hset', KEYS[1], ARGV[2], ARGV[4]) end"
            + " redis.call('hset', KEYS[1], ARGV[6], ARGV[7]) return v";
    List<Bytes> arguments =
        new ArrayList<>(
            createCommand(
                    "EVAL", body, "1", "user:7", "owner", "", "hunter2", "hunter3", "60000", "plan",
                    "gold")
                .arguments());
    arguments.set(4, Bytes.wrap(HexFormat.of().parseHex(fieldHex)));
    RedisCommand command = new RedisCommand("EVAL", arguments);
    ScriptCache.addScript(command);
    List<Bytes> expected = new ArrayList<>(arguments);
    expected.set(5, redactLastArgument("HSET user:7 password hunter2"));
    expected.set(6, redactLastArgument("HSET user:7 password hunter3"));

    assertThat(createRedaction().redactCommand(command).arguments()).isEqualTo(expected);
    assertThat(redactFirstReply(command, new RedisValue.Text(Bytes.ofUtf8("hunter2"))))
        .isEqualTo(new RedisValue.Text(expected.get(5)));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "return redis.call('hmget', KEYS[1], unpack(ARGV, 2))",
        "local r = {} for i = 2, #ARGV do r[i - 1] = redis.call('hget', KEYS[1], ARGV[i]) end return r"
      })
  void namesAReplyByAListOfFields(String body) {
    RedisCommand command = createCommand("EVAL", body, "1", "user:7", "60000", "password", "plan");
    Bytes plan = Bytes.ofUtf8("gold");

    assertThat(
            redactFirstReply(command, RedisValue.ofTexts(List.of(Bytes.ofUtf8("hunter2"), plan))))
        .isEqualTo(
            RedisValue.ofTexts(List.of(redactLastArgument("HSET user:7 password hunter2"), plan)));
  }

  @ParameterizedTest
  @CsvSource({"hunter2, false", "absent, true"})
  void namesAReplyByItsScript(String text, boolean unchanged) {
    String body = "local p = redis.call('hget', KEYS[1], 'password') return p or 'absent'";
    RedisValue reply = new RedisValue.Text(Bytes.ofUtf8(text));

    assertThat(redactFirstReply(createCommand("EVAL", body, "1", "user:7"), reply).equals(reply))
        .isEqualTo(unchanged);
  }

  private static RedisRedaction createRedaction() {
    return ScriptCache.createRedaction(Redactor.createObserved(List.of(), secret -> {}));
  }

  /** Uses a redactor that has seen no value. */
  private static RedisValue redactFirstReply(RedisCommand command, RedisValue reply) {
    return createRedaction().redactReply(RedisRequest.of(command), reply);
  }

  private static RedisValue createArray(String... texts) {
    return new RedisValue.Array(
        Stream.of(texts).<RedisValue>map(text -> new RedisValue.Text(Bytes.ofUtf8(text))).toList());
  }

  private Bytes redactLastArgument(String command) {
    List<Bytes> arguments = redaction.redactCommand(parseCommand(command)).arguments();
    return arguments.get(arguments.size() - 1);
  }

  private static RedisCommand parseCommand(String text) {
    return createCommand(text.split(" ", -1));
  }

  private static RedisCommand createCommand(String... words) {
    return new RedisCommand(words[0], Stream.of(words).skip(1).map(Bytes::ofUtf8).toList());
  }
}
