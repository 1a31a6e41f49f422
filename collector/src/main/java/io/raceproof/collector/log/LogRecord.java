package io.raceproof.collector.log;

import io.raceproof.protocol.codec.Bytes;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of one batch. A segment is a sequence of records.
 *
 * <pre>
 *  0  "RPL"
 *  3  format version
 *  4  CRC32C of everything from offset 8 (int32)
 *  8  batch length (int32)
 * 12  receive time, microseconds since the epoch (int64)
 * 20  the batch, as its emitter sent it
 * </pre>
 */
record LogRecord(long receivedMicros, Bytes batch) {
  static final int HEADER_BYTES = 20;

  /** Changes when support for a batch format ends, so that recovery skips those batches. */
  static final int FORMAT_VERSION = 2;

  private static final int MARKER = ('R' << 24) | ('P' << 16) | ('L' << 8) | FORMAT_VERSION;
  private static final int CHECKSUM_OFFSET = 4;
  private static final int LENGTH_OFFSET = 8;
  private static final int TIME_OFFSET = 12;

  /** Returns the record at {@code offset}, or null unless it {@link #isIntact}. */
  static @Nullable LogRecord decodeRecord(byte[] bytes, int offset) {
    if (!isIntact(bytes, offset)) {
      return null;
    }
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    int start = offset + HEADER_BYTES;
    return new LogRecord(
        buffer.getLong(offset + TIME_OFFSET),
        Bytes.wrap(
            Arrays.copyOfRange(bytes, start, start + buffer.getInt(offset + LENGTH_OFFSET))));
  }

  /** Returns false if the record at {@code offset} is torn, corrupt or of another version. */
  static boolean isIntact(byte[] bytes, int offset) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    int available = bytes.length - offset - HEADER_BYTES;
    if (available < 0 || buffer.getInt(offset) != MARKER) {
      return false;
    }
    int length = buffer.getInt(offset + LENGTH_OFFSET);
    if (length < 0 || length > available) {
      return false;
    }
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset + LENGTH_OFFSET, HEADER_BYTES - LENGTH_OFFSET + length);
    return (int) checksum.getValue() == buffer.getInt(offset + CHECKSUM_OFFSET);
  }

  int getLength() {
    return HEADER_BYTES + batch.length();
  }

  List<ByteBuffer> encodeParts() {
    ByteBuffer header =
        ByteBuffer.allocate(HEADER_BYTES)
            .putInt(0, MARKER)
            .putInt(LENGTH_OFFSET, batch.length())
            .putLong(TIME_OFFSET, receivedMicros);
    CRC32C checksum = new CRC32C();
    checksum.update(header.array(), LENGTH_OFFSET, HEADER_BYTES - LENGTH_OFFSET);
    checksum.update(batch.unwrap());
    return List.of(
        header.putInt(CHECKSUM_OFFSET, (int) checksum.getValue()), ByteBuffer.wrap(batch.unwrap()));
  }
}
