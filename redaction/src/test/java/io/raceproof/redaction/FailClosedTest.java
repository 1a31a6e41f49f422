package io.raceproof.redaction;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A value with a sensitive name or shape is replaced also where a parser or a table ends. */
class FailClosedTest {
  private static final String PASSWORD = "Xq7Lm2Vt9Rw";

  private final Redactor redactor =
      new Redactor("key".getBytes(UTF_8), List.of()).createForRequest("POST", "/import");

  private record Login(Object password) implements Serializable {}

  private record Wrapper(Object content) implements Serializable {}

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ERROR: violates check constraint\n  Detail: Failing row contains (9, ann (admin), %s, -1).",
        "{\"error\":\"violates check constraint\\n  Detail: Failing row contains (9, %s, -1).\"}",
        "DETAIL: Failing row contains (9, %s"
      })
  void redactsTheRowInADatabaseError(String template) {
    assertThat(redactor.redactText(template.formatted(PASSWORD)))
        .contains("Failing row contains (")
        .doesNotContain(PASSWORD);
  }

  @ParameterizedTest
  @ValueSource(strings = {"limit (USD)", "zip/postal", "order #", "société", "active?", "\"a,b\""})
  void redactsACsvWithAnyColumnName(String column) {
    assertThat(redactor.redactText(column + ",password\n5," + PASSWORD + "\n"))
        .startsWith(column + ",password\n5,")
        .doesNotContain(PASSWORD);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\0\0\0\0\7", "\0\0\0\0{", "\0\0\0\0\0\0\0\1A", "\1"})
  void redactsADocumentAfterABinaryHeader(String header) {
    String document = "{\"api_keys\":[\"" + PASSWORD + "\"]}";

    assertThat(redactor.redactText(header + document))
        .doesNotContain(PASSWORD)
        .isEqualTo(header + redactor.redactText(document));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\0\0\0\0\7 secret={\"v\":\"%s\"}",
        "\0\0\0\6secret{\"v\":\"%s\"}",
        "\0\0\0\10password\0\1[{\"v\":\"%s\"}]",
        "\0\0\0\0\7 api_key: <v>%s</v>",
        "\0\0\0\0\7 and a header of over 32 bytes, secret={\"v\":\"%s\"}",
        "changed for 7: password={\"old\":\"a}\", \"v\":\"%s\"} by 8",
        "changed for 7, password: [\"%s\"]",
        "event: password\ndata: {\"v\":\"%s\"}\n\n",
        "secret:\n{\"v\":\"%s\"}\n"
      })
  void redactsADocumentThatPrecedingTextNames(String template) {
    String text = template.formatted(PASSWORD);

    assertThat(redactor.redactText(text)).doesNotContain(PASSWORD).hasSameSizeAs(text);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\0\0\0\0\7 coupon={\"v\":\"%s\"}",
        "changed for 7: coupon={\"v\":\"%s\"} by 8",
        "changed for 7: password={\"n\":1} coupon %s",
        "event: password\ndata: {\"n\":1}\n\ndata: {\"v\":\"%s\"}\n\n"
      })
  void keepsADocumentThatNoSensitiveNamePrecedes(String template) {
    assertThat(redactor.redactText(template.formatted(PASSWORD))).contains(PASSWORD);
  }

  @Test
  void redactsAFrameThatThePreviousFrameNames() {
    byte[] frames = encodeFrames("password".getBytes(UTF_8), PASSWORD.getBytes(UTF_8));

    assertThat(new String(redactor.redactValue(frames), UTF_8)).doesNotContain(PASSWORD);
  }

  @Test
  void redactsEachLengthPrefixedDocument() throws IOException {
    ByteArrayOutputStream stream = new ByteArrayOutputStream();
    try (ObjectOutputStream objects = new ObjectOutputStream(stream)) {
      objects.writeObject(new Login(PASSWORD));
    }
    byte[] document = stream.toByteArray();
    byte[] truncatedGzip = {0x1f, (byte) 0x8b, 8, 0};

    assertThat(redactor.redactValue(encodeFrames(document, truncatedGzip, document)))
        .isEqualTo(
            encodeFrames(
                redactor.redactValue(document), new byte[0], redactor.redactValue(document)));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"file\":\"%1$s",
        "<file><![CDATA[%2$s",
        "{\"file\":\"%3$s",
        "{\"a\":\"{\\\"file\\\":\\\"%4$s"
      })
  void redactsADocumentInAValueThatIsCutOff(String template) {
    String table = "id,name,password\n1,al," + PASSWORD + "\n" + "2,bo,x\n".repeat(4);
    String base64 = Base64.getEncoder().encodeToString(table.getBytes(UTF_8));
    String text =
        template.formatted(table.replace("\n", "\\n"), table, base64, table.replace("\n", "\\\\n"));

    for (int length = text.length() - 12; length <= text.length(); length++) {
      assertThat(
              new Redactor("key".getBytes(UTF_8), List.of()).redactText(text.substring(0, length)))
          .doesNotContain(PASSWORD, base64.substring(32, 40));
    }
  }

  private static byte[] encodeFrames(byte[]... documents) {
    ByteArrayOutputStream frames = new ByteArrayOutputStream();
    for (byte[] document : documents) {
      frames.writeBytes(ByteBuffer.allocate(Integer.BYTES).putInt(document.length).array());
      frames.writeBytes(document);
    }
    return frames.toByteArray();
  }

  @Test
  void redactsProtocolBuffersInsideBase64AndHexadecimal() {
    byte[] message = "\10\3\22\17ann@example.com".getBytes(UTF_8);
    byte[] expected = redactor.redactValue(message);

    assertThat(expected).isNotEqualTo(message);
    assertThat(redactor.redactValue(Base64.getEncoder().encode(message)))
        .isEqualTo(Base64.getEncoder().encode(expected));
    assertThat(redactor.redactText(HexFormat.of().formatHex(message)))
        .isEqualTo(HexFormat.of().formatHex(expected));
  }

  @Test
  void replacesAWholeTokenThatIsAnEncodedMessage() {
    byte[] secret =
        Base64.getEncoder().encode(("\12\17ann@example.com\22\13" + PASSWORD).getBytes(UTF_8));
    byte[] storedEarlier = redactor.redactValue(secret);
    byte[] token = redactor.redactField("refresh_token", secret);

    assertThat(redactor.redactValue(secret)).isEqualTo(token);
    assertThat(redactor.getCredentials().replaceOccurrences(storedEarlier)).isEqualTo(token);
  }

  @Test
  void remembersEveryValueOfABulkRequest() {
    List<String> numbers =
        IntStream.range(0, 2000).mapToObj(index -> "" + (536_000_000 + index * 7919)).toList();
    String body =
        redactor.redactText(
            numbers.stream()
                .collect(Collectors.joining("\"},{\"ssn\":\"", "[{\"ssn\":\"", "\"}]")));

    for (String number : numbers) {
      String token = redactor.redactText("applicant:" + number).substring("applicant:".length());
      assertThat(token).isNotEqualTo(number);
      assertThat(body).contains(token);
    }
    assertThat(redactor.redactText("order:536000001")).isEqualTo("order:536000001");
  }

  @Test
  void replacesCopiesThatConsistOfLetters() {
    redactor.redactText(
        "{\"password\":\"hunterhunter\",\"pwd\":\"wallet\",\"surname\":\"Okafor\"}");

    assertThat(redactor.redactText("rejected value [hunterhunter]")).doesNotContain("hunter");
    assertThat(redactor.redactText("directory:Okafor")).doesNotContain("Okafor");
    assertThat(redactor.redactText("wallet:7")).isEqualTo("wallet:7");
  }

  @Test
  void givesEachFormOfADateTheSameToken() {
    String token = redactor.redactText("{\"dob\":\"1983-11-27\"}").substring(8, 18);

    assertThat(redactor.redactText("{\"dob\":[1983,11,27]}"))
        .isEqualTo("{\"dob\":[" + token.replaceAll("-0?", ",") + "]}")
        .doesNotContain("11,27");
    assertThat(redactor.redactText("{\"dob\":19831127}")).contains(token.replace("-", ""));
  }

  @ParameterizedTest
  @ValueSource(strings = {"\u00a0", "\u2009", "\u202f", "\u2013", " \u2013 "})
  void keepsTheSeparatorsOfACardNumber(String separator) {
    String token = redactor.redactText("paid with 4111 1111 1111 1111");

    assertThat(redactor.redactText("paid with 4111" + (separator + "1111").repeat(3)))
        .isEqualTo(token.replaceAll("(?<=\\d) ", separator));
  }

  @Test
  void findsDocumentsAfterOtherText() {
    String part = "--XB\r\nContent-Disposition: form-data; name=\"password\"\r\n\r\n";
    String address = "{\"billing_address\":{\"line1\":\"4 Mill Road\"}}\n";

    assertThat(redactor.redactText("A preamble.\r\n" + part + PASSWORD + "\r\n--XB--\r\n"))
        .contains(part)
        .doesNotContain(PASSWORD);
    assertThat(redactor.redactText("{\"id\":1}\n" + address)).doesNotContain("Mill");
  }

  @Test
  void redactsSerializedCharactersAndSingletonMaps() throws Exception {
    byte[] characters = redactor.redactValue(serializeObject(new Login(PASSWORD.toCharArray())));
    byte[] map = redactor.redactValue(serializeObject(Collections.singletonMap("pwd", "hunter77")));

    assertThat(new String(characters, ISO_8859_1))
        .doesNotContain(new String(PASSWORD.getBytes(UTF_16BE), ISO_8859_1));
    assertThat(new ObjectInputStream(new ByteArrayInputStream(characters)).readObject())
        .isInstanceOf(Login.class);
    assertThat(new String(map, ISO_8859_1)).contains("pwd").doesNotContain("hunter77");
  }

  @Test
  void omitsAStreamThatIsTooDeepToInspect() throws IOException {
    Object object = new Login(PASSWORD);
    for (int depth = 0; depth < 80; depth++) {
      object = new Wrapper(object);
    }

    assertThat(redactor.redactValue(serializeObject(object))).isEmpty();
  }

  private static byte[] serializeObject(Object object) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ObjectOutputStream output = new ObjectOutputStream(bytes)) {
      output.writeObject(object);
    }
    return bytes.toByteArray();
  }
}
