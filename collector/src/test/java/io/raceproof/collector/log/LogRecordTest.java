package io.raceproof.collector.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.codec.Bytes;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class LogRecordTest {
  private static final LogRecord RECORD =
      new LogRecord(1_800_000_000_000_000L, Bytes.ofUtf8("batch"));

  @Test
  void decodesWhatItEncoded() {
    assertThat(LogRecord.decodeRecord(encodeRecord(), 0)).isEqualTo(RECORD);
  }

  @Test
  void rejectsEveryCorruptedByteAndTruncation() {
    for (int index = 0; index < RECORD.getLength(); index++) {
      byte[] corrupted = encodeRecord();
      corrupted[index] ^= (byte) 0x81;
      assertThat(LogRecord.decodeRecord(corrupted, 0)).isNull();
      assertThat(LogRecord.decodeRecord(Arrays.copyOf(encodeRecord(), index), 0)).isNull();
    }
  }

  private static byte[] encodeRecord() {
    ByteBuffer bytes = ByteBuffer.allocate(RECORD.getLength());
    RECORD.encodeParts().forEach(bytes::put);
    return bytes.array();
  }
}
