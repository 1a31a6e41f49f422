package io.raceproof.payload;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.config.Dependency;
import io.raceproof.protocol.http.HttpBody;
import io.raceproof.protocol.http.RecordedRequest;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IdempotencyKeysTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "{}",
        "{'reference':null}",
        "{'reference':' '}",
        "{'lines':[{'reference':null}]}",
        "{'reference':null,'order':{'reference':'a'}}"
      })
  void unsetFieldIsNoKey(String body) {
    assertThat(findKey(body)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'reference':'null'}",
        "{'reference':0}",
        "{'lines':[{'reference':null},{'reference':'a'}]}"
      })
  void anyOtherValueIsAKey(String body) {
    assertThat(findKey(body)).isPresent();
  }

  private static Optional<String> findKey(String body) {
    return IdempotencyKeys.findKey(
        "gateway:443",
        new RecordedRequest(
            "POST", "/payments", List.of(), HttpBody.of(Bytes.ofUtf8(body.replace('\'', '"')))),
        new Dependency.IdempotencyKey(Dependency.IdempotencyKey.Location.FIELD, "reference"));
  }
}
