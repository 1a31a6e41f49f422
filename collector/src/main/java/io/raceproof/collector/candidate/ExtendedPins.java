package io.raceproof.collector.candidate;

import io.raceproof.collector.platform.Scheduler;
import java.util.ArrayList;
import java.util.List;

/**
 * Old pins of the log that last beyond their cause. The leader can search a time for refunds only
 * once it has that time's candidate, or has returned from an outage, and exactly that ends the pin.
 * Not thread-safe.
 */
public final class ExtendedPins {
  private static final long EXTENSION_MICROS = 30_000_000;

  /** The usual retention keeps a younger pin's batches for longer than the extension. */
  private static final long MIN_AGE_MICROS = 45_000_000;

  private record Pin(long pinnedMicros, long endMicros) {}

  private final Scheduler scheduler;
  private final List<Pin> pins = new ArrayList<>();

  public ExtendedPins(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  public boolean needsExtension(long pinnedMicros) {
    return scheduler.getWallMicros() - pinnedMicros > MIN_AGE_MICROS;
  }

  public void extendPin(long pinnedMicros) {
    pins.add(new Pin(pinnedMicros, scheduler.getMonotonicMicros() + EXTENSION_MICROS));
  }

  /** Returns {@link Long#MAX_VALUE} if no pin lasts. */
  public long getEarliestMicros() {
    pins.removeIf(pin -> pin.endMicros < scheduler.getMonotonicMicros());
    return pins.stream().mapToLong(Pin::pinnedMicros).min().orElse(Long.MAX_VALUE);
  }
}
