package io.raceproof.redaction;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.raceproof.protocol.event.RedactionKeyIds;
import io.raceproof.protocol.json.Json;
import io.raceproof.testsupport.KnownBug;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Assume;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RedactorTest {
  private static final String CARD_NUMBER = "4111111111111111";

  private static final String SIGNATURE = "s".repeat(43);

  private final Redactor redactor =
      new Redactor("key".getBytes(UTF_8), List.of("ssn", "home_address"));

  @ParameterizedTest
  @CsvSource({"x-contact, alice@example.com", "cookie, sid=abc123"})
  void onlyEntriesWithATokenNameTheKey(String header, String value) {
    // The second entry receives a short cookie's token from the cache.
    for (int index = 0; index < 2; index++) {
      Redactor entry = redactor.createForRequest("POST", "/subscribe");
      assertThat(entry.redactHeader(header, value)).isNotEqualTo(value);
      assertThat(entry.getUsedKeyId())
          .isNotEqualTo(RedactionKeyIds.NONE)
          .isEqualTo(redactor.getUsedKeyId());
    }

    for (Redactor entry :
        List.of(redactor.createForRequest("POST", "/buy"), redactor.createForEntry())) {
      entry.redactText("stock:7");
      assertThat(entry.getUsedKeyId()).isEqualTo(RedactionKeyIds.NONE);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      {"number":"%s"}      | 4111111111111111
      {"number":%s}        | 5555555555554444
      x=%s&y=1             | 378282246310005
      paid with %s 12/29   | 4111 1111 1111 1111
      order 1234 %s        | 4111-1111-1111-1111
      note=pay%%20%s       | 4111%201111%201111%201111
      customer:%s:orders   | 2223003122003222
      {"cardNumber":"%s"}  | 4222222222222
      """)
  void replacesACardNumberWithAnotherValidOne(String template, String cardNumber) {
    String text = template.formatted(cardNumber);
    String redacted = redactor.redactText(text);

    assertThat(redacted).doesNotContain(cardNumber).contains(cardNumber.substring(0, 4));
    assertThat(redacted.replaceAll("\\d", "0")).isEqualTo(text.replaceAll("\\d", "0"));
    assertThat(redactor.redactText(redacted))
        .as("the token passes the Luhn check")
        .isNotEqualTo(redacted);
  }

  @Test
  @KnownBug("partly-redacted-key")
  void givesTwoEntriesOneKeyIfOnlyOneHasTheNameOfItsPart() {
    Redactor naming = redactor.createForEntry();
    naming.redactText("{\"lastName\":\"Okonkwo\"}");

    assertThat(naming.redactText("customer:Okonkwo"))
        .isEqualTo(redactor.createForEntry().redactText("customer:Okonkwo"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "4111111111111112",
        "order:4222222222222",
        "0.4111111111111111",
        "1799383488215000",
        "41111111111111110000"
      })
  void keepsOtherNumbers(String text) {
    assertThat(redactor.redactText(text)).isSameAs(text);
  }

  @Test
  void aCardHasOneTokenPerKeyWhereverItOccurs() {
    String token = redactor.redactText(CARD_NUMBER);

    assertThat(redactor.redactText("4111 1111 1111 1111").replace(" ", "")).isEqualTo(token);
    assertThat(redactor.redactText("{\"ssn\":\"" + CARD_NUMBER + "\"}")).contains(token);
    assertThat(redactor.redactField("ssn", CARD_NUMBER.getBytes(UTF_8)))
        .asString(UTF_8)
        .isEqualTo(token);
    assertThat(new Redactor("other".getBytes(UTF_8), List.of()).redactText(CARD_NUMBER))
        .isNotEqualTo(token);
  }

  @Test
  void redactedJsonStillParses() throws IOException {
    String document =
        """
        {"SSN" : 123456789, "homeAddress": {"street": "Elm \\"Straße\\" \\u00e9", "floors": [12, 34]},
         "password": null, "cvv": "737", "quantity": 3}
        """;
    String redacted = redactor.redactText(document);
    JsonNode tree = Json.MAPPER.readTree(redacted);

    assertThat(redacted).doesNotContain("123456789", "Elm", "Straße", "737");
    assertThat(tree.get("SSN").isInt()).isTrue();
    assertThat(tree.at("/homeAddress/floors")).hasSize(2);
    assertThat(tree.get("password").isNull()).isTrue();
    assertThat(tree.get("quantity").asInt()).isEqualTo(3);
  }

  @Test
  void aFieldHasOneTokenInEveryEncoding() {
    String token = new String(redactor.redactField("password", "hunter2".getBytes(UTF_8)), UTF_8);

    assertThat(token).isNotEqualTo("hunter2");
    assertThat(redactor.redactText("/login?password=hunter2&user=ann"))
        .isEqualTo("/login?password=" + token + "&user=ann");
    assertThat(redactor.redactText("{\"password\":\"hunter2\"}")).contains(token);
    assertThat(redactor.redactText("{\"body\":\"{\\\"password\\\":\\\"hunter2\\\"}\"}"))
        .contains(token);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      authorization | Bearer secret           | Bearer [a-z]{6}
      cookie        | id=secret; theme=secret | id=([a-z]{6}); theme=\\1
      set-cookie    | id=secret; Path=/shop   | id=[a-z]{6}; Path=/shop
      x-api-key     | secret                  | [a-z]{6}
      """)
  void credentialHeadersKeepTheirStructure(String name, String value, String expectedPattern) {
    assertThat(redactor.redactHeader(name, value))
        .matches(expectedPattern)
        .doesNotContain("secret");
  }

  @Test
  void aJwtKeepsItsClaimsAndLosesItsSignatureWhereverItOccurs() {
    String jwt = createJwt("{\"sub\":\"7\"}", SIGNATURE);
    String token = redactor.redactText(jwt);

    assertThat(token)
        .startsWith(jwt.replace(SIGNATURE, "redacted"))
        .hasSameSizeAs(jwt)
        .doesNotContain("sss");
    assertThat(redactor.redactHeader("authorization", "Bearer " + jwt))
        .isEqualTo("Bearer " + token);
    assertThat(redactor.redactHeader("cookie", "a=" + jwt + "; b=secret"))
        .contains(token)
        .doesNotContain("secret");
    assertThat(redactor.redactText("{\"accessToken\":\"" + jwt + "\"}")).contains(token);
    assertThat(redactor.redactText("revoked:" + jwt)).isEqualTo("revoked:" + token);
    assertThat(redactor.redactField("refresh_token", jwt.getBytes(UTF_8)))
        .asString(UTF_8)
        .isEqualTo(token);
  }

  @Test
  void redactsSecretsInJwtClaims() {
    String claims = "{\"sub\":\"7\",\"ssn\":\"123456789\",\"token\":\"hunter2\"}";
    String token = redactor.redactText(createJwt(claims, SIGNATURE));

    assertThat(Base64.getUrlDecoder().decode(token.split("\\.", -1)[1]))
        .asString(UTF_8)
        .contains("\"sub\":\"7\"")
        .doesNotContain("123456789", "hunter2");
  }

  @Test
  void anUnsignedJwtLosesItsClaims() {
    String jwt = createJwt("{\"sub\":\"7\"}", "");

    assertThat(redactor.redactHeader("authorization", "Bearer " + jwt))
        .doesNotContain(jwt.substring(jwt.indexOf('.')));
  }

  private static String createJwt(String claims, String signature) {
    return "eyJhbGciOiJIUzI1NiJ9."
        + Base64.getUrlEncoder().withoutPadding().encodeToString(claims.getBytes(UTF_8))
        + "."
        + signature;
  }

  @Test
  void anOpaqueCredentialHasItsHeadersTokenInStoreKeys() {
    String secret = "0123456789abcdefXYZ";
    String token = redactor.redactHeader("x-api-key", secret);
    Redactor scoped = receiveHeader("/", "authorization", "Bearer " + secret);

    assertThat(scoped.redactText("token:" + secret))
        .isEqualTo("token:" + token)
        .doesNotContain(secret);
    assertThat(scoped.redactText("access_token=" + secret)).isEqualTo("access_token=" + token);
  }

  @Test
  void aRedactedSessionCookieDecodesToTheRedactedSessionId() {
    String sessionId = "8fc253ba-9bd5-457c-b99d-5360a13a6d4f";
    String cookie = "SESSION=" + Base64.getEncoder().encodeToString(sessionId.getBytes(UTF_8));
    String token = redactor.redactHeader("cookie", cookie).substring("SESSION=".length());

    assertThat(Base64.getDecoder().decode(token))
        .asString(UTF_8)
        .isNotEqualTo(sessionId)
        .isEqualTo(receiveHeader("/", "cookie", cookie).redactText(sessionId));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "connect.sid=s%3AID.k3Jd9%2BqLmZ0pXw7TbV1cYh5RnA8sUe2Gf",
        "JSESSIONID=ID.node1",
        "session=ID|1799383488|k3Jd9qLmZ0pXw7TbV1cYh5Rn"
      })
  void idInsideACookieHasTheTokenThatTheRedactedCookieHolds(String form) {
    String sessionId = "QWE481hT7xLp2Zm9RbK4vNc6Yd";
    String cookie = form.replace("=ID", "=" + sessionId).replace("AID", "A" + sessionId);

    String key = receiveHeader("/", "cookie", cookie).redactText("sess:" + sessionId);

    assertThat(key).doesNotContain(sessionId);
    assertThat(redactor.redactHeader("cookie", cookie)).contains(key.substring("sess:".length()));
  }

  @Test
  void keepsShortCookieValuesAndIdsFromThePath() {
    Redactor scoped =
        receiveHeader(
            "/carts/0123456789abcdefXYZ", "cookie", "theme=dark; cart=0123456789abcdefXYZ");

    assertThat(scoped.redactText("dark:0123456789abcdefXYZ")).isEqualTo("dark:0123456789abcdefXYZ");
  }

  @Test
  void aTokenColumnHasTheHeadersTokenThroughoutItsEntry() {
    String secret = "0123456789abcdefXYZ";
    String token = redactor.redactHeader("x-api-key", secret);
    Redactor scoped = redactor.createForEntry();

    assertThat(scoped.redactField("token", secret.getBytes(UTF_8)))
        .asString(UTF_8)
        .isEqualTo(token);
    assertThat(scoped.redactText("session:" + secret)).isEqualTo("session:" + token);
    assertThat(redactor.redactText("session:" + secret)).isEqualTo("session:" + secret);
  }

  @Test
  void aDeliveryReplacesTheCredentialsOfItsMessage() {
    String secret = "0123456789abcdefXYZ";
    Redactor delivery = redactor.createForEntry();
    delivery.scopeToMessage().redactText("{\"token\":\"" + secret + "\"}");

    assertThat(delivery.redactText("session:" + secret))
        .isEqualTo("session:" + redactor.redactHeader("x-api-key", secret));
  }

  @Test
  void redactsMoreTokenFieldsThanAnEntryRemembers() {
    String rows =
        IntStream.range(1000, 1200)
            .mapToObj(index -> "{\"token\":\"topsecretvalue" + index + "\"}")
            .collect(Collectors.joining(","));

    assertThat(redactor.createForEntry().redactText(rows))
        .hasSameSizeAs(rows)
        .doesNotContain("topsecretvalue");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"token\":\"tok_visa\"}",
        "{\"token\":1799383488215000123}",
        "{\"sessionId\":\"8fc253ba-9bd5-457c-b99d-5360a13a6d4f\"}"
      })
  void keepsShortTokensCountersAndSessionIdsOutsideALogin(String text) {
    assertThat(redactor.createForRequest("POST", "/bookings").redactText(text)).isEqualTo(text);
  }

  private Redactor receiveHeader(String path, String name, String value) {
    Redactor scoped = redactor.createForRequest("GET", path);
    scoped
        .getCredentials()
        .addHeader(
            value, redactor.redactHeader(name, value), EntryCredentials.Source.REQUEST_HEADER);
    return scoped;
  }

  private record User(String name, String password, Map<String, String> details)
      implements Serializable {}

  @Test
  void aRedactedJavaObjectStillDeserializes() throws Exception {
    ByteArrayOutputStream stream = new ByteArrayOutputStream();
    new ObjectOutputStream(stream)
        .writeObject(new User("ann", "hunter2", new HashMap<>(Map.of("ssn", "123-45"))));

    assertThat(
            new ObjectInputStream(
                    new ByteArrayInputStream(redactor.redactValue(stream.toByteArray())))
                .readObject())
        .isEqualTo(
            new User(
                "ann",
                redactor.redactHeader("password", "hunter2"),
                Map.of("ssn", redactor.redactHeader("ssn", "123-45"))));
  }

  @Test
  void redactsTheIdInASpringSessionKey() {
    String sessionId = "8fc253ba-9bd5-457c-b99d-5360a13a6d4f";

    assertThat(redactor.redactValue(("spring:session:sessions:" + sessionId).getBytes(UTF_8)))
        .asString(UTF_8)
        .isEqualTo("spring:session:sessions:" + redactor.redactHeader("x-auth-token", sessionId));
  }

  @Test
  void keepsCsrfTokens() {
    assertThat(redactor.redactHeader("x-csrf-token", "abc")).isEqualTo("abc");
    assertThat(redactor.redactHeader("cookie", "XSRF-TOKEN=abc; id=secret"))
        .startsWith("XSRF-TOKEN=abc;")
        .doesNotContain("secret");
  }

  @Test
  void keepsIdempotencyKeys() {
    assertThat(redactor.redactHeader("idempotency-token", "order-7")).isEqualTo("order-7");
  }

  @Property(tries = 5000)
  void keepsTheLengthAndTheInputOfAnyText(@ForAll("generateFragments") String text) {
    // JSON's escape of a non-ASCII character becomes the shorter token of its UTF-8 bytes.
    Assume.that(!text.contains("\\u4111"));
    byte[] input = text.getBytes(UTF_8);

    assertThat(redactor.redactValue(input)).hasSameSizeAs(input);
    assertThat(input).asString(UTF_8).isEqualTo(text);
  }

  @Provide
  Arbitrary<String> generateFragments() {
    return Arbitraries.of(
            "\"ssn\":",
            "ssn=",
            "eyJh.eyJ",
            "." + SIGNATURE,
            "\"",
            "\\",
            "\\u",
            "%",
            "%20",
            "{",
            "]",
            " ",
            "-",
            ":",
            "é",
            "4111",
            CARD_NUMBER)
        .list()
        .ofMaxSize(12)
        .map(fragments -> String.join("", fragments));
  }
}
