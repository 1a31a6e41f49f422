package io.raceproof.stores.redis.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.codec.FormatException;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.ValueSummary;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RedisClassifierTest {
  private static final String STORE = "redis://10.0.0.5:6379/0";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      get k             | $1 5             | READ k 5>5
      GET k             | _                | READ k ABSENT>ABSENT
      SET k 7 EX 5      | +OK              | WRITE k UNKNOWN>7
      SET k 7 nx PX 5   | +OK              | CLAIM k ABSENT>7
      SET k 7 NX        | $-1              | FAILED_CLAIM k UNKNOWN>UNKNOWN
      SET k 7 IFEQ 5    | +OK              | CLAIM k UNKNOWN>UNKNOWN
      SET k 7 GET       | $1 5             | UPDATE k 5>7
      DECRBY k 3        | :-1              | INCREMENT k 2>-1
      HINCRBY k f 2     | :5               | INCREMENT k.f 3>5
      HMGET k f g       | *2 $1 5 $-1      | READ k.f 5>5, READ k.g ABSENT>ABSENT
      HGETALL k         | %1 $1 f $1 5     | READ k DOCUMENT>DOCUMENT
      ZADD k 5.0 m      | :1               | WRITE k.m ABSENT>5
      ZSCORE k m        | ,5               | READ k.m 5>5
      LRANGE k 0 -1     | *1 $1 a          | READ k DOCUMENT>DOCUMENT
      RPUSH k a         | :3               | APPEND k UNKNOWN>UNKNOWN
      RENAME k j        | +OK              | WRITE j UNKNOWN>UNKNOWN, UPDATE k UNKNOWN>ABSENT
      EVAL body 1 k arg | :1               | UPDATE k UNKNOWN>UNKNOWN
      EVALSHA abc 1 k   | -NOSCRIPT        | ''
      INCR k            | -WRONGTYPE       | ''
      XDEL k 1-1        | :1               | DELETE k UNKNOWN>UNKNOWN
      XTRIM k MAXLEN 0  | :1               | DELETE k UNKNOWN>UNKNOWN
      EXPIRE k 5        | :1               | ''
      """)
  void classifiesCommandByItsReply(String command, String reply, String expected) {
    assertThat(describeAccesses(RedisRequest.of(parseCommand(command)), reply)).isEqualTo(expected);
  }

  @Test
  void aSessionsAccessTimeIsNoAccess() {
    RedisRequest request =
        RedisRequest.of(
            RedisCommand.of(
                "HMSET", "shop:sessions:7", "lastAccessedTime", "1", "sessionAttr:cart", "mat"));
    List<KeyEffect> effects =
        RedisClassifier.findEffects(request, new RedisValue.Text(Bytes.ofUtf8("OK")));

    assertThat(RedisClassifier.listAccesses("store", request, effects))
        .extracting(access -> access.resource().field())
        .containsExactly("sessionAttr:cart");
  }

  @Test
  void watchedTransactionIsACompareAndSet() {
    RedisRequest request =
        new RedisRequest(
            List.of(parseCommand("SET k 4"), parseCommand("INCR sold")),
            true,
            List.of(Bytes.ofUtf8("k")));
    assertThat(RedisRequest.fromBytes(request.toBytes())).isEqualTo(request);
    assertThat(describeAccesses(request, "*2 +OK :9"))
        .isEqualTo("CLAIM k UNKNOWN>4, INCREMENT sold 8>9");
    assertThat(describeAccesses(request, "*-1")).isEqualTo("FAILED_CLAIM k UNKNOWN>UNKNOWN");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      RPUSH q m    | :1     | BLPOP p q 1                      | *2 $1 q $1 m
      LPUSH q m    | :1     | BLMOVE q active RIGHT LEFT 1     | $1 m
      LPUSH q m    | :1     | LMPOP 2 p q RIGHT COUNT 5        | *2 $1 q *1 $1 m
      ZADD q 5 m   | :1     | BZPOPMIN q 1                     | *3 $1 q $1 m ,5
      XADD q * f v | $3 1-0 | XREAD BLOCK 5 STREAMS q $        | *1 *2 $1 q *1 *2 $3 1-0 *2 $1 f $1 v
      XADD q * f v | $3 1-0 | XREADGROUP GROUP g c STREAMS q > | %1 $1 q *1 *2 $3 1-0 *2 $1 f $1 v
      """)
  void linksDeliveryToItsPublish(
      String publish, String publishReply, String poll, String pollReply) {
    List<KeyEffect> effects =
        RedisClassifier.findEffects(
            RedisRequest.of(parseCommand(publish)), parseReply(publishReply));
    RedisDelivery delivery =
        new RedisDelivery(RedisPoll.of(parseCommand(poll)), parseReply(pollReply));
    assertThat(RedisDelivery.fromBytes(delivery.toBytes()).getMessageLinks())
        .hasSize(1)
        .isEqualTo(RedisClassifier.listMessageLinks(effects));
  }

  @Test
  void binaryKeysStayDistinct() {
    assertThat(
            RedisClassifier.createResource(STORE, Bytes.wrap(new byte[] {(byte) 0xac, 0, 'k'}))
                .key())
        .isEqualTo("\\xac\\x00k");
  }

  @ParameterizedTest
  @CsvSource({"$5 ab", "*2 :1", "?1", ":x", "*2000000000"})
  void rejectsMalformedReply(String reply) {
    assertThatThrownBy(() -> parseReply(reply)).isInstanceOf(FormatException.class);
  }

  private static String describeAccesses(RedisRequest request, String reply) {
    return RedisClassifier.listAccesses(
            STORE, request, RedisClassifier.findEffects(request, parseReply(reply)))
        .stream()
        .map(RedisClassifierTest::describeAccess)
        .collect(Collectors.joining(", "));
  }

  private static String describeAccess(Access access) {
    String field = access.resource().field();
    return "%s %s%s %s>%s"
        .formatted(
            access.type(),
            access.resource().key(),
            field.isEmpty() ? "" : "." + field,
            describeValue(access.before()),
            describeValue(access.after()));
  }

  private static String describeValue(ValueSummary value) {
    return value.kind() == ValueSummary.Kind.NUMBER
        ? Long.toString(value.number())
        : value.kind().name();
  }

  private static RedisCommand parseCommand(String line) {
    return RedisCommand.fromValue(
        RedisValue.ofTexts(Arrays.stream(line.split(" ")).map(Bytes::ofUtf8).toList()));
  }

  private static RedisValue parseReply(String lines) {
    return Resp.decodeValue(Bytes.ofUtf8(lines.replace(" ", "\r\n") + "\r\n"));
  }
}
