package io.raceproof.agent.context;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.event.Position;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.event.TaskState;
import io.raceproof.protocol.http.HttpBody;
import io.raceproof.protocol.http.HttpHeader;
import io.raceproof.protocol.http.RecordedRequest;
import io.raceproof.protocol.http.RecordedResponse;
import io.raceproof.stores.redis.model.RedisCommand;
import io.raceproof.stores.redis.model.RedisRequest;
import io.raceproof.stores.redis.model.RedisValue;
import io.raceproof.stores.redis.model.Resp;
import io.raceproof.stores.sql.model.SqlRequest;
import io.raceproof.stores.sql.model.SqlResult;
import io.raceproof.stores.sql.model.SqlStatement;
import io.raceproof.stores.sql.model.SqlValue;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RecordedValuesTest {
  private static final String ORIGINAL = "original\nvalue";
  private static final String REPLACEMENT = "a longer\nreplacement";

  static Stream<Function<String, Operation>> listEncoders() {
    return Stream.of(
        RecordedValuesTest::encodeTransaction,
        RecordedValuesTest::encodeQuery,
        RecordedValuesTest::encodeCall);
  }

  @ParameterizedTest
  @MethodSource("listEncoders")
  void replacementMayHaveAnotherLength(Function<String, Operation> encoder) {
    UnaryOperator<byte[]> rewriter =
        value ->
            Arrays.equals(value, ORIGINAL.getBytes(UTF_8)) ? REPLACEMENT.getBytes(UTF_8) : value;
    Event event =
        new Event(
            EventKind.COMMAND,
            new Origin(1, "shop", "shop-1", ""),
            Site.of("shop", "POST /grants", List.of()),
            new Position(1, Label.of(1), 0, 0, 0),
            new TaskState(0, false, 0, 0),
            encoder.apply(ORIGINAL),
            List.of(),
            List.of());

    assertThat(RecordedValues.rewriteValues(event, rewriter, rewriter))
        .isEqualTo(encoder.apply(REPLACEMENT));
  }

  private static Operation encodeTransaction(String value) {
    RedisCommand write = RedisCommand.of("GETSET", Bytes.ofUtf8("grant"), Bytes.ofUtf8(value));
    return new Operation(
        Protocol.REDIS,
        "store",
        new RedisRequest(List.of(write), true, List.of()).toBytes(),
        Resp.encodeValue(RedisValue.ofTexts(List.of(Bytes.ofUtf8(value)))),
        Completion.REPLIED);
  }

  private static Operation encodeQuery(String value) {
    List<SqlValue> row =
        List.of(
            SqlValue.ofArray(List.of(SqlValue.ofText(value))),
            new SqlValue(SqlValue.Type.BINARY, HexFormat.of().formatHex(value.getBytes(UTF_8))));
    return new Operation(
        Protocol.SQL,
        "store",
        new SqlRequest(SqlRequest.Kind.AUTOCOMMIT, List.of(new SqlStatement("select ?, ?", row)))
            .toBytes(),
        SqlResult.encodeAll(List.of(new SqlResult("", -1, false, List.of("a", "b"), List.of(row)))),
        Completion.REPLIED);
  }

  private static Operation encodeCall(String value) {
    List<HttpHeader> headers = List.of(new HttpHeader("x-grant", value));
    HttpBody body = HttpBody.of(Bytes.ofUtf8(value));
    return new Operation(
        Protocol.HTTP,
        "callee:80",
        new RecordedRequest("POST", "/grants", headers, body).encode(),
        new RecordedResponse(200, headers, body).encode(),
        Completion.REPLIED);
  }
}
