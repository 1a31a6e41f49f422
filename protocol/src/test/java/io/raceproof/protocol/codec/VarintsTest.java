package io.raceproof.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.event.ValueSummary;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** The decoders that take an offset accept exactly what those on a {@link ByteReader} do. */
class VarintsTest {
  private static final String MALFORMED = "malformed";

  @Property
  void decodesWhatTheWriterWrote(@ForAll long value) {
    ByteWriter writer = new ByteWriter(16);
    writer.writeSignedVarLong(value);

    assertThat(Varints.findEnd(writer.array(), 0, writer.length())).isEqualTo(writer.length());
    assertThat(Varints.decodeSigned(writer.array(), 0)).isEqualTo(value);
    assertThatThrownBy(() -> Varints.findEnd(writer.array(), 0, writer.length() - 1))
        .hasMessageContaining("truncated");
  }

  @Test
  void rejectsElevenBytes() {
    byte[] bytes = new byte[12];
    Arrays.fill(bytes, 0, 10, (byte) 0x80);

    assertThatThrownBy(() -> Varints.findEnd(bytes, 0, bytes.length))
        .hasMessageContaining("longer than 10 bytes");
  }

  @Test
  void labelsAndValuesEndWhereTheirReadersStop() {
    SplittableRandom random = new SplittableRandom(1);
    for (int count = 0; count < 50_000; count++) {
      byte[] bytes = new byte[16];
      for (int index = 0; index < bytes.length; index++) {
        bytes[index] = (byte) (random.nextInt(6) == 0 ? random.nextInt() : random.nextInt(6));
      }
      int limit = random.nextInt(1, bytes.length + 1);
      ByteReader labelReader = new ByteReader(bytes, 1, limit - 1);
      ByteReader valueReader = new ByteReader(bytes, 1, limit - 1);

      assertThat(tryDecode(() -> Label.findEncodedEnd(bytes, 1, limit)))
          .isEqualTo(
              tryDecode(() -> Label.readFrom(labelReader)).equals(MALFORMED)
                  ? MALFORMED
                  : labelReader.position());
      Object value = tryDecode(() -> ValueSummary.readFrom(valueReader));
      assertThat(tryDecode(() -> ValueSummary.findEncodedEnd(bytes, 1, limit)))
          .isEqualTo(value.equals(MALFORMED) ? MALFORMED : valueReader.position());
      if (!value.equals(MALFORMED)) {
        assertThat(ValueSummary.decodeAt(bytes, 1)).isEqualTo(value);
      }
    }
  }

  private static Object tryDecode(Supplier<Object> decoder) {
    try {
      return decoder.get();
    } catch (FormatException e) {
      return MALFORMED;
    }
  }
}
