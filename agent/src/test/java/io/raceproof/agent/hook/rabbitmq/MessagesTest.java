package io.raceproof.agent.hook.rabbitmq;

import static org.assertj.core.api.Assertions.assertThat;

import com.rabbitmq.client.AMQP;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.redaction.Redactor;
import io.raceproof.stores.rabbitmq.model.RabbitMessage;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class MessagesTest {
  private static final String SECRET = "Xq7Lm2Vt";

  static Stream<Arguments> listHeaderValues() {
    return Stream.of(
        Arguments.of("password", SECRET),
        Arguments.of("password", Map.of("value", SECRET)),
        Arguments.of("password", List.of(Map.of("new", SECRET))),
        Arguments.of("setting", Map.of("name", "password", "value", SECRET)));
  }

  @Test
  void omitsAnAddressFromTheNameOfAQueue() {
    assertThat(Messages.generalizeQueue("inbox:ann@example.com")).isEqualTo("inbox:{}");
    assertThat(Messages.generalizeQueue("password:reset")).isEqualTo("password:reset");
  }

  @ParameterizedTest
  @MethodSource("listHeaderValues")
  void replacesAHeadersSecretInTheWholeMessage(String name, Object value) throws IOException {
    AMQP.BasicProperties properties =
        new AMQP.BasicProperties.Builder()
            .headers(Map.of(name, value, "plan", Map.of("value", "gold")))
            .build();

    RabbitMessage message =
        Messages.copyMessage(
            "mail",
            SECRET,
            properties,
            Bytes.ofUtf8("{\"text\":\"" + SECRET + "\"}").unwrap(),
            Redactor.createObserved(List.of(), secret -> {}));

    String token = message.routingKey();
    assertThat(token).isNotEqualTo(SECRET);
    assertThat(message.body().toUtf8()).isEqualTo("{\"text\":\"" + token + "\"}");
    assertThat(message.properties().toUtf8()).contains(token, "gold").doesNotContain(SECRET);
  }
}
