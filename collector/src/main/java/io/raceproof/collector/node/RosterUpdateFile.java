package io.raceproof.collector.node;

import io.raceproof.collector.platform.Platform;
import io.raceproof.collector.platform.Worker;
import io.raceproof.protocol.cluster.EmitterRegistration;
import io.raceproof.protocol.cluster.ProbeTarget;
import io.raceproof.protocol.cluster.Retirement;
import io.raceproof.protocol.codec.FormatException;
import io.raceproof.protocol.json.Json;
import java.io.IOException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps what the controller has not stored about emitters across a restart. An emitter that dies
 * meanwhile never says hello again. Confined to the collector's thread.
 */
final class RosterUpdateFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(RosterUpdateFile.class);
  private static final String FILE_NAME = "roster-updates.json";
  private static final int FORMAT_VERSION = 1;

  /**
   * After this time, the controller may have retired the emitter and removed it from the roster.
   */
  private static final long MAX_AGE_MICROS = 600_000_000;

  private final Platform platform;
  private final Worker worker;
  private Updates written = Updates.NONE;
  private long writtenMicros;
  private boolean writing;

  /** {@code answeredTargets} have answered this collector's probes. */
  record Updates(
      List<EmitterRegistration> registrations,
      List<ProbeTarget> answeredTargets,
      List<Retirement> retirements) {
    static final Updates NONE = new Updates(List.of(), List.of(), List.of());
  }

  private record Content(int formatVersion, long writtenMicros, Updates updates) {}

  RosterUpdateFile(Platform platform) {
    this.platform = platform;
    this.worker = platform.createWorker("roster");
  }

  /** Returns the updates of the previous process. Blocks. */
  Updates readUpdates() throws IOException {
    byte[] bytes = platform.disk().readFile(FILE_NAME);
    if (bytes.length == 0) {
      return Updates.NONE;
    }
    try {
      Content content = Json.decodeValue(bytes, Content.class);
      if (content.formatVersion == FORMAT_VERSION
          && content.writtenMicros > platform.scheduler().getWallMicros() - MAX_AGE_MICROS) {
        written = content.updates;
      }
    } catch (FormatException e) {
      LOGGER.warn("Ignoring the corrupt roster updates: {}", e.getMessage());
    }
    return written;
  }

  /** Starts a write unless one is running or the file has {@code updates}. Call it repeatedly. */
  void writeUpdates(Updates updates) {
    long now = platform.scheduler().getWallMicros();
    // The age of the file must count from the end of this process, not from the last change.
    boolean fresh = updates.equals(Updates.NONE) || now - writtenMicros < MAX_AGE_MICROS / 20;
    if (writing || (updates.equals(written) && fresh)) {
      return;
    }
    writing = true;
    worker.submitTask(
        () -> {
          platform
              .disk()
              .writeFile(FILE_NAME, Json.encodeValue(new Content(FORMAT_VERSION, now, updates)));
          return updates;
        },
        stored -> {
          writing = false;
          written = stored;
          writtenMicros = now;
        },
        failure -> {
          writing = false;
          LOGGER.debug("Writing the roster updates failed", failure);
        });
  }
}
