package io.raceproof.agent.hook.kafka;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.redaction.Redactor;
import io.raceproof.stores.kafka.model.KafkaRecord;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecordsTest {
  @ParameterizedTest
  @CsvSource({"password, Xq7Lm2Vt", "x-api-key, Xq7Lm2Vt9RwXq7Lm", "x-auth, Xq7Lm2Vt9RwXq7Lm"})
  void replacesAHeadersSecretInTheFetchedRecordAndItsDelivery(String name, String secret) {
    Redactor redactor = Redactor.createObserved(List.of(), value -> {}).createForEntry();
    KafkaRecord record =
        new KafkaRecord(
            "mail",
            new KafkaRecord.Position(0, 0, 0),
            Bytes.ofUtf8(secret),
            Bytes.ofUtf8("{\"link\":\"/go/" + secret + "\"}"),
            List.of(new KafkaRecord.Header(name, Bytes.ofUtf8(secret))));

    KafkaRecord redacted = Records.redactRecord(record, redactor);

    Bytes token = requireNonNull(redacted.headers().get(0).value());
    Bytes body = requireNonNull(redacted.value());
    assertThat(token.toUtf8()).isNotEqualTo(secret);
    assertThat(redacted.key()).isEqualTo(token);
    assertThat(body.toUtf8()).isEqualTo("{\"link\":\"/go/" + token.toUtf8() + "\"}");
    assertThat(redactor.redactText("sent:" + secret)).isEqualTo("sent:" + token.toUtf8());
  }
}
