package io.raceproof.protocol.json;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raceproof.protocol.codec.Bytes;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class CompressedJsonTest {
  private record Runs(Bytes small, List<Bytes> values) {}

  @Test
  void valueThatEveryRunRepeatsIsStoredOnce() {
    byte[] value = new byte[2 << 20];
    new Random(1).nextBytes(value);
    Runs runs = new Runs(Bytes.ofUtf8("small"), Collections.nCopies(40, Bytes.wrap(value)));

    byte[] compressed = CompressedJson.encodeValue(runs);
    Runs decoded = CompressedJson.decodeValue(compressed, Runs.class);

    assertThat(compressed.length).isLessThan(2 * value.length);
    assertThat(decoded.equals(runs)).isTrue();
    assertThat(decoded.values.get(39)).isSameAs(decoded.values.get(0));
  }

  @Test
  void smallValuesKeepThePlainForm() {
    Runs runs = new Runs(Bytes.EMPTY, Collections.nCopies(40, Bytes.wrap(new byte[5000])));
    assertThat(SharedValueJson.encodeValue(runs)).isEqualTo(Json.encodeValue(runs));
  }

  @Test
  void writerRefusesWhatTheReaderWould() {
    Runs runs =
        new Runs(Bytes.wrap(new byte[CompressedJson.MAX_DECOMPRESSED_BYTES / 4 * 3]), List.of());
    assertThatThrownBy(() -> CompressedJson.encodeValue(runs)).hasMessageContaining("exceeds");
  }
}
