package io.raceproof.collector.candidate;

import io.raceproof.analysis.window.WindowView;
import io.raceproof.protocol.witness.Witness;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/**
 * Delays the witnesses that are found long after their windows were decided. Their batches may come
 * from a retired or unknown emitter, and reach the shard before their receipts reopen those
 * windows. Confined to the candidates' thread.
 */
final class DelayedWitnesses {
  /** A shard finds timely conflicts sooner than this after the coverage has passed them. */
  private static final long MAX_TIMELY_MICROS = 3_000_000;

  private record Delayed(Witness witness, long foundMicros) {}

  private final Deque<Delayed> delayed = new ArrayDeque<>();
  private final Consumer<Witness> listener;
  private long coveredMicros;

  DelayedWitnesses(Consumer<Witness> listener) {
    this.listener = listener;
  }

  void addWitness(Witness witness, long wallMicros) {
    if (witness.endMicros() < coveredMicros - MAX_TIMELY_MICROS) {
      delayed.add(new Delayed(witness, wallMicros));
    } else {
      listener.accept(witness);
    }
  }

  /** Passes on the witnesses whose batches {@code view} reflects. */
  void releaseWitnesses(WindowView view) {
    coveredMicros = view.coverage().throughMicros();
    while (!delayed.isEmpty() && delayed.getFirst().foundMicros < coveredMicros) {
      listener.accept(delayed.removeFirst().witness);
    }
  }

  /** Returns {@link Long#MAX_VALUE} if no witness is delayed. */
  long getEarliestMicros() {
    return delayed.stream()
        .mapToLong(item -> item.witness.startMicros())
        .min()
        .orElse(Long.MAX_VALUE);
  }
}
