package io.raceproof.faulttest.disk;

import io.raceproof.protocol.codec.Bytes;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * The bytes that one file's writes have replaced since its last fsync. Thread-safe. It avoids file
 * channels, whose writes it observes.
 *
 * <pre>
 * 0  count of the writes that are durable (int64)
 * 8  for each write: its index, the file's length before it, its offset (int64 each),
 *    then the count (int32) and content of the replaced bytes
 * </pre>
 */
final class UndoLog {
  private final Path logFile;
  private long writeCount;
  private long durableCount;
  private long writtenBytes;

  private record Write(long index, long fileLength, long offset, Bytes replaced) {}

  UndoLog(Path logFile) {
    this.logFile = logFile;
  }

  synchronized long getWriteCount() {
    return writeCount;
  }

  synchronized long takeWrittenBytes() {
    long taken = writtenBytes;
    writtenBytes = 0;
    return taken;
  }

  synchronized void addWrite(Path file, long offset, long length) throws IOException {
    try (RandomAccessFile content = new RandomAccessFile(file.toFile(), "r");
        RandomAccessFile log = new RandomAccessFile(logFile.toFile(), "rw")) {
      long fileLength = content.length();
      byte[] replaced = new byte[(int) Math.max(0, Math.min(length, fileLength - offset))];
      content.seek(offset);
      content.readFully(replaced);
      log.seek(Math.max(Long.BYTES, log.length()));
      log.write(
          ByteBuffer.allocate(3 * Long.BYTES + Integer.BYTES + replaced.length)
              .putLong(writeCount++)
              .putLong(fileLength)
              .putLong(offset)
              .putInt(replaced.length)
              .put(replaced)
              .array());
      writtenBytes += length;
    }
  }

  synchronized void markDurable(long count) throws IOException {
    durableCount = Math.max(durableCount, count);
    try (RandomAccessFile log = new RandomAccessFile(logFile.toFile(), "rw")) {
      log.write(ByteBuffer.allocate(Long.BYTES).putLong(durableCount).array());
      if (durableCount == writeCount) {
        log.setLength(Long.BYTES);
      }
    }
  }

  /**
   * Reverts the writes that were never synced, except for the first {@code keptBytes} of the
   * oldest, and returns their count. The writing process must be dead.
   */
  int revertWrites(Path file, int keptBytes) throws IOException {
    List<Write> writes = readUnsyncedWrites();
    try (RandomAccessFile content = new RandomAccessFile(file.toFile(), "rw")) {
      for (int index = writes.size() - 1; index >= 0; index--) {
        Write write = writes.get(index);
        int kept = index == 0 ? keptBytes : 0;
        content.seek(write.offset + kept);
        if (kept < write.replaced.length()) {
          content.write(write.replaced.unwrap(), kept, write.replaced.length() - kept);
        }
        content.setLength(
            Math.min(
                content.length(), Math.max(write.fileLength, kept == 0 ? 0 : write.offset + kept)));
      }
    }
    return writes.size();
  }

  private List<Write> readUnsyncedWrites() throws IOException {
    List<Write> writes = new ArrayList<>();
    try (DataInputStream log =
        new DataInputStream(new BufferedInputStream(new FileInputStream(logFile.toFile())))) {
      long syncedCount = log.readLong();
      while (true) {
        Write write =
            new Write(
                log.readLong(),
                log.readLong(),
                log.readLong(),
                Bytes.wrap(log.readNBytes(log.readInt())));
        if (write.index >= syncedCount) {
          writes.add(write);
        }
      }
    } catch (EOFException endOfLog) {
      return writes;
    }
  }
}
