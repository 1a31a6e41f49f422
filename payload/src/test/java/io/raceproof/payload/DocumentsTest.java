package io.raceproof.payload;

import static io.raceproof.payload.SerializedObjects.serializeObject;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.payload.format.Compression;
import io.raceproof.protocol.codec.Bytes;
import java.io.IOException;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DocumentsTest {
  private static final String JSON = "{\"sku\":\"a é\",\"count\":2}";
  private static final String XML =
      "<?xml version='1.0'?><o id=\"7\">\n<l>a &amp; &#98;</l><l>c</l><n><![CDATA[<]]></n></o>";
  private static final String MULTIPART =
      "--B\r\nContent-Disposition: form-data; name=\"order\"\r\n\r\n" + JSON + "\r\n--B--\r\n";
  private static final String PROTOBUF = "\n\3mat\020\2\032\2\010\7";

  private record Accepted(int id) implements Serializable {}

  private record Rejected(int id) implements Serializable {}

  @Test
  void everyEncodingOfOneDocumentGivesOneTree() throws IOException {
    Document expected =
        new Document.Fields(
            Map.of("sku", new Document.Text("a é"), "count", new Document.Text("2")));

    assertThat(listEncodings()).map(DocumentsTest::parseBytes).containsOnly(expected);
  }

  @Test
  void parsesXmlMultipartAndProtobuf() {
    assertThat(((Document.Fields) parseText(XML)).fields())
        .containsEntry(
            "o", parseText("{\"id\":7,\"l\":[\"a & b\",\"c\"],\"n\":{\"#text\":\"<\"}}"));
    assertThat(((Document.Fields) parseText(MULTIPART)).fields())
        .containsEntry("order", parseText(JSON));
    assertThat(parseText(MULTIPART.replace("--B", "--other"))).isEqualTo(parseText(MULTIPART));
    assertThat(parseText(PROTOBUF)).isEqualTo(parseText("{\"1\":\"mat\",\"2\":2,\"3\":{\"1\":7}}"));
  }

  @Test
  void unequalDataGivesUnequalTrees() throws IOException {
    List<Document> trees = new ArrayList<>();
    Stream.of(
            """
            [null] ["null"] ["\\\\null"] [] {} [[]] [""] [1.0] [1.00] [1,2] [2,1] [1,2 [1][2] é \
            {"a":1,"a":2} {"a":[1,2]} {"a":2} ["\\ud800"] ["\\ud801"] <a/> <a>1</b> <a>1</c> \
            YWJjZA== YWJjZA= a=1&a=3 a=3&a=1"""
                .split(" ", -1))
        .forEach(text -> trees.add(parseText(text)));
    trees.add(parseBytes("é".getBytes(ISO_8859_1)));
    trees.add(parseBytes("è".getBytes(ISO_8859_1)));
    trees.add(parseBytes(serializeObject(new Accepted(1))));
    trees.add(parseBytes(serializeObject(new Rejected(1))));

    assertThat(trees).doesNotHaveDuplicates();
  }

  @Test
  void contentPastTheLimitsIsText() {
    byte[] oversized = new byte[Compression.MAX_DECOMPRESSED_BYTES + 1];

    assertThat(
            List.of(
                parseText("[".repeat(100_000)),
                parseText("<a>".repeat(100_000)),
                parseBytes(Compression.GZIP.compressBytes(oversized))))
        .hasOnlyElementsOfType(Document.Text.class);
  }

  @Test
  void corruptedContentStillGivesATree() throws IOException {
    List<byte[]> samples = new ArrayList<>(listEncodings());
    Stream.of(XML, MULTIPART, PROTOBUF).forEach(text -> samples.add(text.getBytes(UTF_8)));
    Random random = new Random(1);
    for (int round = 0; round < 50_000; round++) {
      byte[] sample = samples.get(round % samples.size());
      byte[] corrupted =
          Arrays.copyOf(sample, Math.min(sample.length, 1 + random.nextInt(2 * sample.length)));
      corrupted[random.nextInt(corrupted.length)] =
          random.nextBoolean() ? (byte) random.nextInt() : sample[random.nextInt(sample.length)];

      assertThat(parseBytes(corrupted)).isEqualTo(parseBytes(corrupted.clone()));
    }
  }

  private static List<byte[]> listEncodings() throws IOException {
    byte[] json = JSON.getBytes(UTF_8);
    byte[] compressed = Compression.GZIP.compressBytes(json);
    return List.of(
        json,
        "\ufeff {\r\n\"count\" : 2, \"sku\": \"a \\u00e9\"}\n".getBytes(UTF_8),
        ('"' + JSON.replace("\"", "\\\"") + '"').getBytes(UTF_8),
        "sku=a+%C3%A9&count=2".getBytes(UTF_8),
        compressed,
        Base64.getEncoder().encode(json),
        Base64.getUrlEncoder().withoutPadding().encode(compressed),
        serializeObject(new HashMap<>(Map.of("sku", "a é", "count", 2))));
  }

  private static Document parseText(String text) {
    return parseBytes(text.getBytes(UTF_8));
  }

  private static Document parseBytes(byte[] content) {
    return Documents.parseDocument(Bytes.wrap(content));
  }
}
