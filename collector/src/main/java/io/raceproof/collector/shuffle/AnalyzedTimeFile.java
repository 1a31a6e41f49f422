package io.raceproof.collector.shuffle;

import io.raceproof.collector.platform.Disk;
import io.raceproof.collector.platform.Platform;
import io.raceproof.collector.platform.Worker;
import io.raceproof.protocol.codec.FormatException;
import io.raceproof.protocol.json.Json;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the time through which the log's batches have been analyzed across a restart. An old or
 * missing file only lengthens the next replay. Confined to the collector's thread.
 */
final class AnalyzedTimeFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(AnalyzedTimeFile.class);
  private static final String FILE_NAME = "analyzed-time.json";
  private static final int FORMAT_VERSION = 1;
  private static final long WRITE_INTERVAL_MICROS = 10_000_000;

  private record Content(int formatVersion, long analyzedMicros) {}

  private final Disk disk;
  private final Worker worker;
  private long writtenMicros;
  private boolean writing;

  AnalyzedTimeFile(Platform platform) {
    disk = platform.disk();
    worker = platform.createWorker("progress");
  }

  /** Returns the time that the previous process wrote, or 0. Blocks. */
  long readMicros() {
    try {
      byte[] bytes = disk.readFile(FILE_NAME);
      if (bytes.length > 0) {
        Content content = Json.decodeValue(bytes, Content.class);
        writtenMicros = content.formatVersion == FORMAT_VERSION ? content.analyzedMicros : 0;
      }
    } catch (IOException | FormatException e) {
      LOGGER.warn("Ignoring the unreadable {}: {}", FILE_NAME, e.getMessage());
    }
    return writtenMicros;
  }

  /** Starts a write if {@code analyzedMicros} has changed enough. Call it repeatedly. */
  void writeMicros(long analyzedMicros) {
    if (writing || Math.abs(analyzedMicros - writtenMicros) < WRITE_INTERVAL_MICROS) {
      return;
    }
    writing = true;
    writtenMicros = analyzedMicros;
    worker.submitTask(
        () -> {
          disk.writeFile(FILE_NAME, Json.encodeValue(new Content(FORMAT_VERSION, analyzedMicros)));
          return true;
        },
        written -> writing = false,
        failure -> {
          writing = false;
          LOGGER.debug("Writing {} failed", FILE_NAME, failure);
        });
  }
}
