package io.raceproof.stores.sql.server;

import io.raceproof.protocol.event.Event;
import io.raceproof.stores.api.ClockSetting;
import io.raceproof.stores.sql.model.PostgresClock;
import io.raceproof.stores.sql.model.SqlDialect;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/**
 * The time that a run's statements see. On MySQL and MariaDB it starts at the first whole second
 * after the recording, so that times in seconds are equal in all runs, and advances by 1 ms for
 * each statement, so that finer times keep their order. On PostgreSQL it is the real time. An
 * experiment may change either. Not thread-safe.
 */
final class StatementClock {
  /** Start-up migrations run before the first reset. */
  private long nowMillis = System.currentTimeMillis();

  private ClockSetting setting = ClockSetting.NONE;

  void resetTo(List<Event> replayed) {
    long endMillis =
        replayed.stream()
            .mapToLong(event -> event.position().endMicros() / 1000)
            .max()
            .orElseGet(System::currentTimeMillis);
    nowMillis = (endMillis / 1000 + 1) * 1000;
  }

  void advanceBy(Duration duration) {
    nowMillis += duration.toMillis();
  }

  void applySetting(ClockSetting replacement) {
    setting = replacement;
  }

  /** Returns the statement that gives a session the next statement's time. */
  String takeSetting(SqlDialect dialect) {
    if (dialect == SqlDialect.POSTGRESQL) {
      return PostgresClock.formatSetting(
          setting.equals(ClockSetting.NONE) ? null : setting.applyTo(Instant.now()));
    }
    Instant time = setting.applyTo(Instant.ofEpochMilli(++nowMillis));
    return "SET timestamp = " + BigDecimal.valueOf(time.toEpochMilli(), 3).toPlainString();
  }
}
