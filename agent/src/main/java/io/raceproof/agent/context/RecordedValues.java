package io.raceproof.agent.context;

import io.raceproof.protocol.codec.ByteWriter;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.http.HttpBody;
import io.raceproof.protocol.http.HttpHeader;
import io.raceproof.protocol.http.RecordedRequest;
import io.raceproof.protocol.http.RecordedResponse;
import io.raceproof.stores.kafka.model.KafkaOperation;
import io.raceproof.stores.kafka.model.KafkaRecord;
import io.raceproof.stores.rabbitmq.model.RabbitMessage;
import io.raceproof.stores.rabbitmq.model.RabbitOperation;
import io.raceproof.stores.redis.model.RedisSeedHints;
import io.raceproof.stores.redis.model.RedisValue;
import io.raceproof.stores.redis.model.Resp;
import io.raceproof.stores.sql.model.SqlRequest;
import io.raceproof.stores.sql.model.SqlResult;
import io.raceproof.stores.sql.model.SqlStatement;
import io.raceproof.stores.sql.model.SqlValue;
import java.util.HexFormat;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Implements {@link io.raceproof.redaction.OperationValues} for one side of one operation. */
final class RecordedValues {
  private final UnaryOperator<byte[]> rewriter;
  private boolean changed;

  private RecordedValues(UnaryOperator<byte[]> rewriter) {
    this.rewriter = rewriter;
  }

  static Operation rewriteValues(
      Event event, UnaryOperator<byte[]> sent, UnaryOperator<byte[]> received) {
    Operation operation = event.operation();
    try {
      return rewriteDecoded(operation, sent, received);
    } catch (RuntimeException undecodable) {
      return rewriteWhole(operation, sent, received);
    }
  }

  private static Operation rewriteWhole(
      Operation operation, UnaryOperator<byte[]> sent, UnaryOperator<byte[]> received) {
    return operation.withContent(
        rewritePart(operation.request(), sent, RecordedValues::rewriteBytes),
        rewritePart(operation.response(), received, RecordedValues::rewriteBytes),
        operation.seedHints());
  }

  private static Operation rewriteDecoded(
      Operation operation, UnaryOperator<byte[]> sent, UnaryOperator<byte[]> received) {
    return switch (operation.protocol()) {
      case RUNTIME, JOB -> operation;
      case HTTP, GRPC ->
          operation.withContent(
              rewritePart(operation.request(), sent, RecordedValues::rewriteRequest),
              rewritePart(operation.response(), received, RecordedValues::rewriteResponse),
              operation.seedHints());
      case REDIS ->
          operation.withContent(
              rewritePart(operation.request(), sent, RecordedValues::rewriteResp),
              rewritePart(operation.response(), received, RecordedValues::rewriteResp),
              rewritePart(operation.seedHints(), received, RecordedValues::rewritePreImage));
      case SQL ->
          operation.withContent(
              rewritePart(operation.request(), sent, RecordedValues::rewriteStatements),
              rewritePart(operation.response(), received, RecordedValues::rewriteResults),
              operation.seedHints());
      case MONGODB -> rewriteWhole(operation, sent, received);
      case KAFKA -> new RecordedValues(sent).rewriteRecords(operation);
      case RABBITMQ -> new RecordedValues(sent).rewriteMessage(operation);
    };
  }

  /** An unchanged part keeps its bytes, which encoding it again need not reproduce. */
  private static Bytes rewritePart(
      Bytes part, UnaryOperator<byte[]> rewriter, BiFunction<RecordedValues, Bytes, Bytes> codec) {
    RecordedValues values = new RecordedValues(rewriter);
    Bytes rewritten = part.isEmpty() ? part : codec.apply(values, part);
    return values.changed ? rewritten : part;
  }

  private Bytes rewriteBytes(Bytes value) {
    byte[] original = value.unwrap();
    byte[] rewritten = rewriter.apply(original);
    changed |= rewritten != original;
    return Bytes.wrap(rewritten);
  }

  private @Nullable Bytes rewriteNullable(@Nullable Bytes value) {
    return value == null ? null : rewriteBytes(value);
  }

  private String rewriteText(String text) {
    return rewriteBytes(Bytes.ofUtf8(text)).toUtf8();
  }

  private Bytes rewriteRequest(Bytes encoded) {
    RecordedRequest request = RecordedRequest.decode(encoded);
    return new RecordedRequest(
            request.method(),
            rewriteText(request.uri()),
            rewriteHeaders(request.headers()),
            rewriteBody(request.body()))
        .encode();
  }

  private Bytes rewriteResponse(Bytes encoded) {
    RecordedResponse response = RecordedResponse.decode(encoded);
    return new RecordedResponse(
            response.status(), rewriteHeaders(response.headers()), rewriteBody(response.body()))
        .encode();
  }

  private List<HttpHeader> rewriteHeaders(List<HttpHeader> headers) {
    return headers.stream()
        .map(
            header ->
                isGenerated(header.name())
                    ? header
                    : new HttpHeader(header.name(), rewriteText(header.value())))
        .toList();
  }

  /** Whether a library generates the header's value from none of the service's data. */
  private static boolean isGenerated(String headerName) {
    return switch (headerName) {
      case "accept",
          "content-length",
          "content-type",
          "etag",
          "host",
          "server",
          "traceparent",
          "user-agent" ->
          true;
      default -> headerName.startsWith("raceproof-");
    };
  }

  private HttpBody rewriteBody(HttpBody body) {
    return new HttpBody(body.capture(), rewriteBytes(body.content()));
  }

  /** A request is a sequence of values, and a reply is one. */
  private Bytes rewriteResp(Bytes encoded) {
    ByteWriter writer = new ByteWriter(encoded.length());
    for (RedisValue value : Resp.decodeValues(encoded)) {
      Bytes rewritten = Resp.encodeValue(rewriteRedisValue(value));
      writer.writeRaw(rewritten.unwrap(), 0, rewritten.length());
    }
    return writer.toBytes();
  }

  private Bytes rewritePreImage(Bytes encoded) {
    RedisSeedHints hints = RedisSeedHints.fromBytes(encoded);
    return hints.withPreImage(rewriteRedisValue(hints.preImage())).toBytes();
  }

  private RedisValue rewriteRedisValue(RedisValue value) {
    if (value instanceof RedisValue.Array array) {
      return new RedisValue.Array(array.elements().stream().map(this::rewriteRedisValue).toList());
    }
    return value instanceof RedisValue.Text text
        ? new RedisValue.Text(rewriteBytes(text.value()))
        : value;
  }

  private Bytes rewriteStatements(Bytes encoded) {
    SqlRequest request = SqlRequest.fromBytes(encoded);
    return new SqlRequest(
            request.kind(),
            request.statements().stream()
                .map(each -> new SqlStatement(each.template(), rewriteRow(each.values())))
                .toList())
        .toBytes();
  }

  private Bytes rewriteResults(Bytes encoded) {
    return SqlResult.encodeAll(
        SqlResult.decodeAll(encoded).stream()
            .map(
                result ->
                    new SqlResult(
                        result.errorState(),
                        result.updateCount(),
                        result.truncated(),
                        result.columns(),
                        result.rows().stream().map(this::rewriteRow).toList()))
            .toList());
  }

  private List<SqlValue> rewriteRow(List<SqlValue> row) {
    return row.stream().map(this::rewriteSqlValue).toList();
  }

  private SqlValue rewriteSqlValue(SqlValue value) {
    return switch (value.type()) {
      case TEXT, NUMBER -> new SqlValue(value.type(), rewriteText(value.text()));
      case ARRAY -> SqlValue.ofArray(rewriteRow(value.listElements()));
      case BINARY ->
          new SqlValue(
              value.type(),
              HexFormat.of()
                  .formatHex(
                      rewriteBytes(Bytes.wrap(HexFormat.of().parseHex(value.text()))).unwrap()));
      default -> value;
    };
  }

  private Operation rewriteRecords(Operation operation) {
    KafkaOperation kafka = KafkaOperation.fromOperation(operation);
    List<KafkaRecord> records = kafka.records().stream().map(this::rewriteRecord).toList();
    return changed
        ? new KafkaOperation(kafka.type(), kafka.consumer(), records)
            .toOperation(operation.completion())
        : operation;
  }

  private KafkaRecord rewriteRecord(KafkaRecord record) {
    return new KafkaRecord(
        record.topic(),
        record.position(),
        rewriteNullable(record.key()),
        rewriteNullable(record.value()),
        record.headers().stream()
            .map(
                header ->
                    isGenerated(header.name())
                        ? header
                        : new KafkaRecord.Header(header.name(), rewriteNullable(header.value())))
            .toList());
  }

  private Operation rewriteMessage(Operation operation) {
    RabbitOperation rabbit = RabbitOperation.fromOperation(operation);
    RabbitMessage message = rabbit.message();

    RabbitMessage rewritten =
        new RabbitMessage(
            message.exchange(),
            rewriteText(message.routingKey()),
            rewriteBytes(message.properties()),
            rewriteBytes(message.body()));
    return changed
        ? new RabbitOperation(rabbit.type(), rabbit.channelId(), rabbit.queues(), rewritten)
            .toOperation(operation.completion())
        : operation;
  }
}
