package io.raceproof.protocol.wire;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Origin;
import java.util.List;

/** A message between an emitter and a collector. {@link FrameCodec} defines the bytes. */
public sealed interface Frame {
  /**
   * An emitter's first frame on a connection.
   *
   * @param startMicros no event of the emitter is older
   * @param probePort accepts connections while the emitter's process lives; 0 for none
   * @param probeHost the IP address of {@code probePort}; empty from an earlier release
   * @param supportsCredits whether the emitter knows {@link FlowControl} and {@link Credit}; false
   *     from an earlier release
   */
  record Hello(
      Origin origin,
      long startMicros,
      int probePort,
      String token,
      String probeHost,
      boolean supportsCredits)
      implements Frame {
    public Hello(Origin origin, long startMicros, int probePort, String token) {
      this(origin, startMicros, probePort, token, "", false);
    }

    @Override
    public String toString() {
      return "Hello[" + origin + "]";
    }
  }

  /**
   * Accepts a {@link Hello}, and later announces a change of the live collectors' {@code
   * host:port}.
   */
  record Welcome(List<String> collectorAddresses) implements Frame {}

  /** Asks for the collector's time. It needs no preceding {@link Hello}. */
  record ClockProbe(long sentLocalMicros) implements Frame {}

  /** {@code spreadMicros} is twice the bound on the collector's distance from cluster time. */
  record ClockReply(long sentLocalMicros, long collectorMicros, long spreadMicros)
      implements Frame {}

  record BatchData(Bytes batch) implements Frame {}

  /**
   * The batch with this sequence number has all its fsynced copies.
   *
   * @param collectorMicros the cluster time; 0 if it is unknown, as from an earlier release
   */
  record Ack(long sequence, long collectorMicros) implements Frame {
    public Ack(long sequence) {
      this(sequence, 0);
    }
  }

  /**
   * The batch was not stored. The emitter keeps it and sends nothing for {@code retryAfterMillis}.
   */
  record Refused(long sequence, long retryAfterMillis, String reason) implements Frame {}

  /**
   * Sets how the emitter sends on this connection. While the emitter waits for a credit, the
   * collector repeats it as a keepalive.
   *
   * @param creditsRequired whether all but the smallest batches need a {@link Credit}
   */
  record FlowControl(boolean creditsRequired, int batchIntervalMillis) implements Frame {
    /** The state of a new connection. */
    public static final FlowControl DEFAULT = new FlowControl(false, 250);
  }

  /**
   * An emitter's unsent batches. It replaces the previous request, and answers each {@link Credit}.
   *
   * @param creditCount how many credits the emitter has received on this connection
   * @param requestedBytes the length of the batches that it would send next, or 0
   * @param oldestMicros when the first of those was created
   * @param latestMicros when the emitter created its latest batch
   * @param emittedEventCount the emitted events in the ledger of that batch
   */
  record CreditRequest(
      long creditCount,
      int requestedBytes,
      long oldestMicros,
      Backlog backlog,
      long latestMicros,
      long emittedEventCount)
      implements Frame {}

  /**
   * The length of an emitter's unsent batches. It requests credits for late ones only while it has
   * no timely one.
   *
   * @param capacityBytes the backlog from which the emitter drops events
   */
  record Backlog(long timelyBytes, long lateBytes, long capacityBytes) {}

  /** Lets the emitter send batches of {@code byteCount} in total, at once or not at all. */
  record Credit(int byteCount) implements Frame {
    /** Up to this much may be in flight without a credit, so that an idle emitter needs none. */
    public static final int FREE_BYTES = 2 << 10;
  }

  /**
   * The fleet records nothing from {@code fromMicros} until {@code untilMicros}, except in the
   * slice between {@code sliceStartMicros} and {@code sliceEndMicros}. Both are 0 without a slice.
   * Each interval excludes its end.
   */
  record Sampling(long fromMicros, long untilMicros, long sliceStartMicros, long sliceEndMicros)
      implements Frame {
    public static final Sampling NONE = new Sampling(0, 0, 0, 0);

    public boolean hasSlice() {
      return sliceEndMicros != 0;
    }

    /** Whether no time from {@code startMicros} through {@code endMicros} is recorded. */
    public boolean omitsInterval(long startMicros, long endMicros) {
      return endMicros < untilMicros
          && startMicros >= fromMicros
          && (endMicros < sliceStartMicros || startMicros >= sliceEndMicros);
    }

    /** Returns how much of the time from {@code startMicros} to {@code endMicros} is recorded. */
    public long measureRecordedMicros(long startMicros, long endMicros) {
      return Math.max(0, endMicros - startMicros)
          - Math.max(0, Math.min(endMicros, untilMicros) - Math.max(startMicros, fromMicros))
          + Math.max(
              0, Math.min(endMicros, sliceEndMicros) - Math.max(startMicros, sliceStartMicros));
    }
  }

  /** The collector closes the connection: the token, version or frame was invalid. */
  record Rejected(String reason) implements Frame {}
}
