package io.raceproof.collector.candidate;

import io.raceproof.collector.lookup.LookupResult;
import io.raceproof.collector.lookup.Lookups;
import io.raceproof.collector.peer.LookupKey;
import io.raceproof.collector.platform.Scheduler;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Forwards lookups to the collector's thread. A view proves only that its own epoch's collectors
 * hold a trace, so a lookup fails if that thread is already in a later one. Confined to the
 * candidates' thread.
 */
final class FencedLookups implements Lookups {
  private final Lookups client;
  private final LongSupplier clientEpoch;
  private final Scheduler clientThread;
  private final Scheduler callerThread;
  private long epoch;
  private int pendingCount;

  /** {@code client} and {@code clientEpoch} are called only on {@code clientThread}. */
  FencedLookups(
      Lookups client, LongSupplier clientEpoch, Scheduler clientThread, Scheduler callerThread) {
    this.client = client;
    this.clientEpoch = clientEpoch;
    this.clientThread = clientThread;
    this.callerThread = callerThread;
  }

  /** Sets the epoch of the caller's view. */
  void setEpoch(long viewEpoch) {
    epoch = viewEpoch;
  }

  @Override
  public void startLookup(
      List<LookupKey> keys, Consumer<LookupResult> onResult, Runnable onFailure) {
    long viewEpoch = epoch;
    pendingCount++;
    clientThread.scheduleTask(
        0,
        () -> {
          if (clientEpoch.getAsLong() == viewEpoch) {
            client.startLookup(
                keys,
                result -> finishLookup(() -> onResult.accept(result)),
                () -> finishLookup(onFailure));
          } else {
            finishLookup(onFailure);
          }
        });
  }

  @Override
  public int getPendingCount() {
    return pendingCount;
  }

  private void finishLookup(Runnable callback) {
    callerThread.scheduleTask(
        0,
        () -> {
          pendingCount--;
          callback.run();
        });
  }
}
