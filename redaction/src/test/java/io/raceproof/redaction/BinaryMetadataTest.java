package io.raceproof.redaction;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Any;
import com.google.rpc.ErrorInfo;
import com.google.rpc.ResourceInfo;
import com.google.rpc.Status;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BinaryMetadataTest {
  private final Redactor redactor =
      new Redactor("key".getBytes(UTF_8), List.of()).createForRequest("POST", "/shop.Users/Update");

  @ParameterizedTest
  @CsvSource({
    "x-last-name, Müllerhausen",
    "x-account-number, 739205718264",
    "x-api-key, Xq7Lm2Vt9RwXq7Lm"
  })
  void redactsAndRemembersTheDecodedText(String name, String secret) {
    String redacted = redactor.redactHeader(name + "-bin", encodeBase64(secret.getBytes(UTF_8)));
    String token = redactor.redactText(secret);

    assertThat(token).isNotEqualTo(secret);
    assertThat(redacted).isEqualTo(encodeBase64(token.getBytes(UTF_8)));
  }

  @ParameterizedTest
  @CsvSource({"x-loyalty-bin", "authorization-bin"})
  void replacesTheFirstWordToo(String name) {
    String redacted =
        new Redactor("key".getBytes(UTF_8), List.of("x-loyalty-bin"))
            .redactHeader(name, encodeBase64("Xq7Lm2Vt9 Rw4Kp8Zs".getBytes(UTF_8)));

    assertThat(redacted).doesNotContain(encodeBase64("Xq7Lm2Vt9".getBytes(UTF_8)));
  }

  @Test
  void replacesAKeyThatIsNoText() {
    String value = encodeBase64(new byte[] {1, 2, 3, 4, 5, 6, 7, 8, 14, 15, 16, 17});

    assertThat(redactor.redactHeader("x-private-key-bin", value)).isNotEqualTo(value).isBase64();
  }

  @Test
  void redactsTheDetailsOfAStatusAndKeepsItsIds() {
    String secret = "Xq7Lm2Vt9Rw";
    String redacted =
        redactor.redactHeader("trailer:grpc-status-details-bin", encodeStatus(secret));
    String token = new String(redactor.redactField("api_key", secret.getBytes(UTF_8)), UTF_8);

    assertThat(redacted).isNotEqualTo(encodeStatus(secret)).isEqualTo(encodeStatus(token));
  }

  private static String encodeStatus(String key) {
    return encodeBase64(
        Status.newBuilder()
            .setCode(3)
            .addDetails(
                Any.pack(
                    ErrorInfo.newBuilder()
                        .setReason("INVALID")
                        .putMetadata("api_key", key)
                        .build()))
            .addDetails(Any.pack(ResourceInfo.newBuilder().setResourceName("acct1001").build()))
            .build()
            .toByteArray());
  }

  private static String encodeBase64(byte[] content) {
    return Base64.getEncoder().withoutPadding().encodeToString(content);
  }
}
