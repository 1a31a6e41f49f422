package io.raceproof.collector.ingest;

import io.raceproof.protocol.cluster.EmitterRegistration;
import io.raceproof.protocol.wire.Frame;
import org.jspecify.annotations.Nullable;

/** The state of one emitter's connection after its hello. Confined to the collector's thread. */
final class EmitterConnection {
  private static final long MIN_SAMPLE_MICROS = 200_000;

  /** The order in which requests get credits. */
  enum Priority {
    TIMELY,

    /** Late batches that leave their emitter no room to record a slice. */
    BLOCKING,
    LATE
  }

  final EmitterLink link;
  final boolean supportsCredits;

  /** Unique within the process. An emitter may briefly have two connections. */
  final long id;

  long openedMicros;
  EmitterRegistration registration;
  Frame.FlowControl flowControl = Frame.FlowControl.DEFAULT;
  long acknowledgedEventCount;
  int storingBatchCount;

  /** The request that waits for a credit. It and its priority are immutable while it is queued. */
  Frame.@Nullable CreditRequest request;

  Priority priority = Priority.TIMELY;
  long timelyBytes;
  long blockingBytes;
  long creditCount;

  /** The credit that the emitter has not answered yet. */
  int reservedBytes;

  /** When the last credit or keepalive was sent. */
  long sentMicros;

  /** Without credits: the creation time of the latest batch, and when one was last refused. */
  long batchCreatedMicros;

  long refusedMicros = Long.MIN_VALUE;

  /** When the connection closes even if batches are still being stored, or 0 if it stays open. */
  long closeDeadlineMicros;

  private long sampleMicros;
  private long sampleEventCount;
  private double eventsPerSecond;

  EmitterConnection(
      long id, EmitterLink link, EmitterRegistration registration, boolean supportsCredits) {
    this.id = id;
    this.link = link;
    this.registration = registration;
    this.supportsCredits = supportsCredits;
  }

  /** Records the emitted events in the ledger of the batch created at {@code createdMicros}. */
  void observeLedger(long createdMicros, long emittedEventCount) {
    long elapsedMicros = createdMicros - sampleMicros;
    if (elapsedMicros >= MIN_SAMPLE_MICROS) {
      eventsPerSecond =
          sampleMicros == 0
              ? 0
              : Math.max(0, emittedEventCount - sampleEventCount) * 1e6 / elapsedMicros;
      sampleMicros = createdMicros;
      sampleEventCount = emittedEventCount;
    }
  }

  /** Returns the latest rate of emitted events, including those that were sampled out. */
  double getEventsPerSecond() {
    return eventsPerSecond;
  }
}
