package io.raceproof.collector.ingest;

import io.raceproof.protocol.batch.BatchHeader;

/** Estimates from batch headers whether an emitter that has overflowed could record a window. */
final class EmitterBuffer {
  /** One window, its seal and some slack. */
  private static final double REQUIRED_MICROS = 1_500_000;

  private static final long MIN_SAMPLE_MICROS = 200_000;

  /** A buffer that is too small for {@link #REQUIRED_MICROS} counts as empty below this share. */
  private static final double EMPTY_SHARE = 0.1;

  private final long capacityEventCount;
  private BatchHeader latest;
  private boolean full = true;

  /** {@code overflow} is the header of a batch that reports dropped events. */
  EmitterBuffer(BatchHeader overflow) {
    capacityEventCount = overflow.ledger().buffered();
    latest = overflow;
  }

  void observeBatch(BatchHeader header) {
    long elapsedMicros = header.createdMicros() - latest.createdMicros();
    if (elapsedMicros >= MIN_SAMPLE_MICROS) {
      double requiredCount =
          (header.ledger().emitted() - latest.ledger().emitted()) * REQUIRED_MICROS / elapsedMicros;
      full =
          header.ledger().buffered()
              > Math.max(capacityEventCount - requiredCount, EMPTY_SHARE * capacityEventCount);
      latest = header;
    }
  }

  boolean isFull() {
    return full && capacityEventCount > 0;
  }
}
