package io.raceproof.controller.raft;

import io.raceproof.protocol.io.PrivateFiles;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a voter whose disk hangs from leading. Such a leader commits nothing, but its heartbeats
 * prevent an election. One thread probes, and any thread may send.
 */
final class DiskMonitor {
  static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);
  static final Duration MAX_SYNC_TIME = Duration.ofSeconds(15);

  /** The timeout of a commit. A slower voter cannot stand in for one that an operator stops. */
  static final Duration MAX_READY_SYNC_TIME = Duration.ofSeconds(5);

  private static final long MIN_FREE_BYTES = 1 << 20;

  private final LongSupplier nanoClock;

  /** Null between probes. */
  private volatile @Nullable Long probeStartNanos;

  /** Null unless the last probe failed. */
  private volatile @Nullable String probeFailure;

  interface DiskWrite {
    void writeAndSync() throws IOException;
  }

  DiskMonitor(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /** Like a blob, and unlike an entry of the preallocated log, the probe needs a new block. */
  static void writeProbeFile(Path directory) throws IOException {
    try (FileChannel channel =
        PrivateFiles.openChannel(
            directory.resolve("disk-probe"),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE,
            StandardOpenOption.TRUNCATE_EXISTING)) {
      channel.write(ByteBuffer.allocate(1), 0);
      channel.force(false);
    }
    File file = directory.toFile();
    if (file.getTotalSpace() > 0 && file.getUsableSpace() < MIN_FREE_BYTES) {
      throw new IOException("fewer than " + MIN_FREE_BYTES + " bytes are free");
    }
  }

  void probeDisk(DiskWrite write) throws IOException {
    probeStartNanos = nanoClock.getAsLong();
    try {
      write.writeAndSync();
      probeFailure = null;
    } catch (IOException e) {
      probeFailure = "a write to this controller's disk failed: " + e.getMessage();
      throw e;
    } finally {
      probeStartNanos = null;
    }
  }

  /** Returns a transport that fails while a probe has lasted over {@link #MAX_SYNC_TIME}. */
  PeerTransport guardTransport(PeerTransport transport) {
    return (address, method, request, timeout) -> {
      Optional<String> problem = findSlowSync(MAX_SYNC_TIME);
      if (problem.isPresent()) {
        throw new IOException(problem.get());
      }
      return transport.sendRequest(address, method, request, timeout);
    };
  }

  Optional<String> findReadinessProblem() {
    return findSlowSync(MAX_READY_SYNC_TIME).or(() -> Optional.ofNullable(probeFailure));
  }

  private Optional<String> findSlowSync(Duration limit) {
    return Optional.ofNullable(probeStartNanos)
        .filter(startNanos -> nanoClock.getAsLong() - startNanos > limit.toNanos())
        .map(
            startNanos ->
                "an fsync on this controller's disk has lasted over " + limit.toSeconds() + " s");
  }
}
