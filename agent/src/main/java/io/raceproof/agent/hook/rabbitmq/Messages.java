package io.raceproof.agent.hook.rabbitmq;

import com.rabbitmq.client.AMQP;
import com.rabbitmq.client.LongString;
import com.rabbitmq.client.impl.AMQImpl;
import io.raceproof.agent.context.MessageBodies;
import io.raceproof.protocol.clock.Baggage;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.redaction.Redactor;
import io.raceproof.redaction.SiblingNames;
import io.raceproof.stores.rabbitmq.model.RabbitMessage;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Converts between the client library's messages and recorded ones. */
final class Messages {
  /** The names that the broker and Spring generate, which differ in every process. */
  private static final Pattern GENERATED_NAME =
      Pattern.compile(
          "(?<=\\.gen-|\\.anonymous\\.|amq\\.rabbitmq\\.reply-to\\.).+|\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

  private Messages() {}

  /** Also omits personal data. A token would not match the name in a sandbox, which has no key. */
  static String generalizeQueue(String queue) {
    String name = queue.isEmpty() ? "amq.gen-{}" : GENERATED_NAME.matcher(queue).replaceAll("{}");
    List<byte[]> sensitiveParts = new ArrayList<>();
    redactName(name, Redactor.createObserved(List.of(), sensitiveParts::add));
    for (byte[] part : sensitiveParts) {
      name = name.replace(Bytes.wrap(part).toUtf8(), "{}");
    }
    return name;
  }

  /** The name of a queue or exchange is mostly a constant, so none of its words names a secret. */
  private static String redactName(String name, Redactor redactor) {
    return Bytes.wrap(redactor.redactScript(Bytes.ofUtf8(name).unwrap())).toUtf8();
  }

  /** Returns a redacted copy. */
  static RabbitMessage copyMessage(
      String exchange,
      String routingKey,
      AMQP.@Nullable BasicProperties sentProperties,
      byte @Nullable [] body,
      Redactor baseRedactor)
      throws IOException {
    AMQP.BasicProperties properties =
        BaggageProperties.replaceBaggage(sentProperties, Baggage::removeContext);
    Redactor redactor = baseRedactor.scopeToMessage();
    if (properties != null && properties.getHeaders() != null) {
      // The headers name values that the body may repeat, and the reverse.
      redactTable("", properties.getHeaders(), redactor);
    }
    // The body names the values that the routing key and the properties may repeat.
    Bytes redactedBody =
        body == null
            ? Bytes.EMPTY
            : MessageBodies.redactBody(MessageBodies.copyBody(ByteBuffer.wrap(body)), redactor);
    AMQP.BasicProperties redacted = properties == null ? new AMQP.BasicProperties() : properties;
    redacted =
        redacted
            .builder()
            .correlationId(redactProperty(redacted.getCorrelationId(), redactor))
            .messageId(redactProperty(redacted.getMessageId(), redactor))
            .replyTo(redactProperty(redacted.getReplyTo(), redactor))
            .type(redactProperty(redacted.getType(), redactor))
            .appId(redactProperty(redacted.getAppId(), redactor))
            .userId(redactProperty(redacted.getUserId(), redactor))
            .build();
    if (redacted.getHeaders() != null) {
      redacted =
          redacted.builder().headers(redactTable("", redacted.getHeaders(), redactor)).build();
    }
    return new RabbitMessage(
        redactName(exchange, redactor),
        redactor.redactText(routingKey),
        Bytes.wrap(redacted.toFrame(0, 0).getPayload()),
        redactedBody);
  }

  static AMQP.BasicProperties decodeProperties(RabbitMessage message) throws IOException {
    return (AMQP.BasicProperties)
        AMQImpl.readContentHeaderFrom(
            new DataInputStream(new ByteArrayInputStream(message.properties().unwrap())));
  }

  private static @Nullable String redactProperty(@Nullable String value, Redactor redactor) {
    return value == null ? null : redactor.redactText(value);
  }

  /**
   * A field whose name says nothing of its own has that of a label beside it, or else of its table,
   * {@code tableName}.
   */
  private static Map<String, Object> redactTable(
      String tableName, Map<?, ?> table, Redactor redactor) {
    Map<String, Object> redacted = new LinkedHashMap<>();
    String label = findLabel(table, redactor);
    table.forEach(
        (key, value) -> {
          String name = key.toString();
          boolean inherits = redactor.isGenericField(name) && !tableName.isEmpty();
          String ownName = inherits ? tableName : name;
          boolean takesLabel = SiblingNames.isValueField(name) && !redactor.isSecretField(ownName);
          redacted.put(
              name, redactField(label != null && takesLabel ? label : ownName, value, redactor));
        });
    return redacted;
  }

  /** Returns the sensitive name in a {@code table} such as {@code {name: password, value: X}}. */
  private static @Nullable String findLabel(Map<?, ?> table, Redactor redactor) {
    for (Map.Entry<?, ?> field : table.entrySet()) {
      Object value = field.getValue();
      if ((value instanceof String || value instanceof LongString)
          && redactor.isSensitiveLabel(field.getKey().toString(), value.toString())) {
        return value.toString();
      }
    }
    return null;
  }

  private static Object redactField(String name, Object value, Redactor redactor) {
    if (value instanceof Map<?, ?> table) {
      return redactTable(name, table, redactor);
    } else if (value instanceof Object[] elements) {
      return redactField(name, Arrays.asList(elements), redactor);
    } else if (value instanceof List<?> elements) {
      return elements.stream().map(element -> redactField(name, element, redactor)).toList();
    } else if (value instanceof byte[] bytes) {
      return redactor.redactBinaryHeader(name, bytes);
    } else if (value instanceof Integer || value instanceof Long) {
      byte[] digits = redactor.redactField(name, Bytes.ofUtf8(value.toString()).unwrap());
      BigInteger token = new BigInteger(Bytes.wrap(digits).toUtf8());
      return value instanceof Long ? (Object) token.longValue() : (Object) token.intValue();
    } else if (value instanceof String || value instanceof LongString) {
      return Bytes.wrap(redactor.redactBinaryHeader(name, Bytes.ofUtf8(value.toString()).unwrap()))
          .toUtf8();
    }
    return value;
  }
}
