package io.raceproof.protocol.finding;

import static io.raceproof.testsupport.JsonAssertions.assertContains;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.raceproof.protocol.codec.FormatException;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.http.RecordedRequest;
import io.raceproof.protocol.json.CompressedJson;
import io.raceproof.protocol.json.Json;
import io.raceproof.protocol.witness.Witness;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class BundleFileTest {
  /** Exported from the demo. It must stay readable: never regenerate it to make this test pass. */
  private static byte[] storedBundle;

  @BeforeAll
  static void readStoredBundle() throws IOException {
    try (InputStream input = BundleFileTest.class.getResourceAsStream("/version-1.bundle")) {
      storedBundle = input.readAllBytes();
    }
  }

  @Test
  void storedBundleKeepsItsMeaning() {
    Bundle bundle = BundleFile.decodeBundle(storedBundle);

    assertThat(bundle.finding().harm()).isEqualTo(Harm.LOST_UPDATE);
    assertThat(bundle.proof().schedule())
        .extracting(ScheduleStep::mark)
        .containsSubsequence(ScheduleStep.Mark.STALE_READ, ScheduleStep.Mark.LOST_WRITE);
    Witness witness = bundle.candidate().witness();
    Resource resource =
        bundle.candidate().findEvent(witness.first()).orElseThrow().accesses().get(0).resource();
    assertThat(resource.key()).isEqualTo(bundle.finding().resources().get(0));
    assertThat(resource.hashKey()).isEqualTo(witness.keyHash());
    Event entry = bundle.candidate().traces().get(0).findRootEntry().orElseThrow();
    assertThat(RecordedRequest.decode(entry.operation().request()).method()).isEqualTo("POST");
    assertThat(BundleFile.decodeBundle(BundleFile.encodeBundle(bundle))).isEqualTo(bundle);
  }

  @Test
  void noStoredFieldIsRenamedOrDropped() {
    JsonNode stored = decodeContent(storedBundle);
    // Statistics that only the oracle of release 0.1.0 read. They are neither shown nor replayed.
    assertThat(stored.withObject("/candidate").remove("pattern_usages")).isNotEmpty();

    assertOpensWhole(storedBundle, stored);
  }

  /** Release 79ac6e69 exported this bundle. */
  @Test
  void version2BundleOpensWhole() throws IOException {
    try (InputStream input = BundleFileTest.class.getResourceAsStream("/version-2.bundle")) {
      byte[] bundle = input.readAllBytes();
      assertOpensWhole(bundle, decodeContent(bundle));
    }
  }

  @Test
  void damagedFileGetsAnErrorThatNamesTheCause() {
    assertRejected(new byte[0], "header RPBUNDLE is missing");
    byte[] newer = storedBundle.clone();
    newer[11] = 3;
    assertRejected(newer, "format version 3 is not supported");
    assertRejected(flipBits(storedBundle.length / 2), "truncated or corrupt");
    assertRejected(Arrays.copyOf(storedBundle, storedBundle.length - 1), "truncated or corrupt");
    assertRejected(prependHeader(CompressedJson.encodeValue(Map.of())), "is missing");
  }

  @Test
  void sizeIsLimitedBeforeAndAfterDecompression() throws IOException {
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (OutputStream output = new GZIPOutputStream(compressed)) {
      output.write(new byte[CompressedJson.MAX_DECOMPRESSED_BYTES + 1]);
    }

    assertRejected(prependHeader(compressed.toByteArray()), "decompressed content exceeds");
    assertRejected(Arrays.copyOf(storedBundle, BundleFile.MAX_FILE_BYTES + 1), "size exceeds");
  }

  private static void assertOpensWhole(byte[] bundle, JsonNode content) {
    assertContains(
        Json.decodeValue(Json.encodeValue(BundleFile.decodeBundle(bundle)), Object.class),
        Json.MAPPER.convertValue(content, Object.class));
  }

  private static JsonNode decodeContent(byte[] bundle) {
    return CompressedJson.decodeValue(
        Arrays.copyOfRange(bundle, 12, bundle.length), JsonNode.class);
  }

  private static byte[] flipBits(int index) {
    byte[] bytes = storedBundle.clone();
    bytes[index] ^= 3;
    return bytes;
  }

  private static byte[] prependHeader(byte[] content) {
    return ByteBuffer.allocate(12 + content.length).put(storedBundle, 0, 12).put(content).array();
  }

  private static void assertRejected(byte[] bytes, String message) {
    assertThatThrownBy(() -> BundleFile.decodeBundle(bytes))
        .isInstanceOf(FormatException.class)
        .hasMessageContaining(message);
  }
}
