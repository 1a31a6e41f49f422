package io.raceproof.replay.minimize;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.codec.Bytes;
import java.util.Base64;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BundleContentTest {
  @ParameterizedTest
  @ValueSource(strings = {"/unsubscribe/%s", "/u/%s/confirm", "cursor-%s"})
  void decodesJsonAfterADelimiterOfTheAlphabet(String format) {
    Bytes text = Bytes.ofUtf8(format.replace("%s", "eyJ1c2VyIjoiYW5uIHNtaXRoIn0"));

    assertThat(BundleContent.decodeBytes(text)).asString().contains("ann smith");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "user=ann&note=late+delivery",
        "q=late%20delivery&user=ann",
        "--part\r\nContent-Disposition: form-data; name=\"note\"\r\n\r\nlate delivery\r\n--part--\r\n",
        "a note on a late delivery",
        "{\"note\":\"late delivery\"}"
      })
  void decodesBase64OfAnyReadableContent(String content) {
    for (Base64.Encoder encoder :
        new Base64.Encoder[] {Base64.getEncoder(), Base64.getUrlEncoder().withoutPadding()}) {
      String document =
          "{\"text\":\"see " + encoder.encodeToString(content.getBytes(UTF_8)) + "\"}";

      assertThat(BundleContent.decodeBytes(Bytes.ofUtf8(document)))
          .asString()
          .contains("late delivery");
    }
  }
}
