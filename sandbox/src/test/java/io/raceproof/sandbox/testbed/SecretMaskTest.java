package io.raceproof.sandbox.testbed;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.config.ServiceEntry;
import io.raceproof.protocol.image.ImageEntry;
import io.raceproof.protocol.image.ImageName;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SecretMaskTest {
  private final SecretMask mask =
      new SecretMask(
          new ServiceEntry(
              List.of("java", "-Ddb.password=a&b;c1", "-jar", "app.jar", "--api-key", "k-42"),
              Map.of(
                  "DB_PASSWORD", "pw1",
                  "STRIPE", "sk_test_$51Hx",
                  "DB_URL", "postgresql://shop:s3cr@db/shop?sslpassword=tls9",
                  "SETTINGS", "{\"mail\": {\"password\": \"two words\"}}",
                  "CERTIFICATE", "MIIEvQIBADANBg\nkqhkiG9w0BAQEF",
                  "PORT", "8081"),
              "/srv",
              null,
              null,
              Duration.ofMinutes(1),
              Map.of("authorization", "Bearer abc.def")));

  @ParameterizedTest
  @CsvSource({
    "login with pw1 failed, login with ${DB_PASSWORD} failed",
    "bad key sk_test_$51Hx, bad key ${STRIPE}",
    "no driver for postgresql://shop:s3cr@db/shop?sslpassword=tls9, no driver for ${DB_URL}",
    "user shop with s3cr and tls9, user shop with *** and ***",
    "rejected two words, rejected ***",
    "cannot parse kqhkiG9w0BAQEF, cannot parse ${CERTIFICATE}",
    "a&b;c1 k-42 abc.def, *** *** ***",
    "app.jar: port 8081 is in use, app.jar: port 8081 is in use"
  })
  void masksOnlySecrets(String line, String expected) {
    assertThat(mask.maskLine(line)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "postgres://app:a1/Tail7@db/shop",
        "'--db-password=b2 Tail7'",
        "\"c3\\\"Tail7\"",
        "password=c3%22Tail7",
        "d4 Tail7 was refused"
      })
  void masksPasswordsWithPunctuationInAnySpelling(String line) {
    ServiceEntry entry =
        new ServiceEntry(
            List.of(
                "run",
                "postgres://app:a1/Tail7@db/shop",
                "--db-password=b2 Tail7",
                "--secret",
                "d4 Tail7"),
            Map.of("DB_PASSWORD", "c3\"Tail7"),
            "/srv",
            null,
            null,
            Duration.ofMinutes(1),
            Map.of());

    assertThat(new SecretMask(entry).maskLine(line)).doesNotContain("Tail7");
  }

  @Test
  void masksTheSecretsOfMountedFilesAndOtherBuilds() {
    ServiceEntry other =
        new ServiceEntry(
            List.of("run"), Map.of("TOKEN", "a1-Tail7"), "/", null, null, Duration.ZERO, Map.of());
    ServiceEntry entry =
        other
            .withSettings(List.of("run"), Map.of(), null)
            .withOtherBuilds(List.of(other))
            .withImage(
                new ImageEntry(
                    new ImageName("oci:/unused", ""),
                    true,
                    null,
                    Map.of(
                        "/app.yaml",
                        "pool: shop-pool\npassword: b2-Tail7\n",
                        "/signing",
                        "c3-Tail7\n")));

    assertThat(new SecretMask(entry).maskLine("a1-Tail7 b2-Tail7 c3-Tail7 shop-pool"))
        .isEqualTo("${TOKEN} *** ${/signing} shop-pool");
  }

  @Test
  void masksEachLineAndRandomWordOfALongerFile() {
    Map<String, String> files =
        Map.of(
            "/mounted/ring",
            "wq8zr2lmv0tk4hxe\r\nopen sesame now\r\nshop b7nc1ypd5gs9aufj\r\n}\r\n");
    ServiceEntry entry =
        new ServiceEntry(List.of("run"), Map.of(), "/", null, null, Duration.ZERO, Map.of())
            .withImage(new ImageEntry(new ImageName("oci:/unused", ""), true, null, files));

    assertThat(
            new SecretMask(entry)
                .maskLine("{wq8zr2lmv0tk4hxe, open sesame now, b7nc1ypd5gs9aufj, shop }"))
        .isEqualTo("{***, ${/mounted/ring}, ***, shop }");
  }
}
