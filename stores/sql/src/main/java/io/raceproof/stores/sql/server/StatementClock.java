package io.raceproof.stores.sql.server;

import io.raceproof.protocol.event.Event;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;

/**
 * The time that MySQL and MariaDB show a run's statements. It starts at the first whole second
 * after the recording, so that times in seconds are equal in all runs, and advances by 1 ms for
 * each statement, so that finer times keep their order. Not thread-safe.
 */
final class StatementClock {
  /** Start-up migrations run before the first reset. */
  private long nowMillis = System.currentTimeMillis();

  void resetTo(List<Event> replayed) {
    long endMillis =
        replayed.stream()
            .mapToLong(event -> event.position().endMicros() / 1000)
            .max()
            .orElseGet(System::currentTimeMillis);
    nowMillis = (endMillis / 1000 + 1) * 1000;
  }

  void advanceBy(Duration offset) {
    nowMillis += offset.toMillis();
  }

  /** Returns the next statement's time, in decimal seconds since the epoch. */
  String takeTime() {
    return BigDecimal.valueOf(++nowMillis, 3).toPlainString();
  }
}
