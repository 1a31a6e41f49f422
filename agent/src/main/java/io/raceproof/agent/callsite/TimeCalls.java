package io.raceproof.agent.callsite;

import io.raceproof.agent.context.Tracer;
import io.raceproof.protocol.event.ConsumedValue.Source;
import java.time.Clock;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneId;
import java.util.Calendar;

/**
 * Replaces the application's clock readings; see {@link Replacements}. The overloads without {@code
 * caller} replace method references.
 */
public final class TimeCalls {
  private static final long NANOS_PER_MILLI = 1_000_000;
  private static final long NANOS_PER_SECOND = 1_000_000_000;

  private TimeCalls() {}

  public static long currentTimeMillis(int caller) {
    return Tracer.consumeValue(
            Source.EPOCH_NANOS, caller, System.currentTimeMillis() * NANOS_PER_MILLI)
        / NANOS_PER_MILLI;
  }

  public static long nanoTime(int caller) {
    return Tracer.consumeValue(Source.MONOTONIC_NANOS, caller, System.nanoTime());
  }

  /** Any other clock is fixed, or is application code that reads the time itself. */
  public static Instant instant(InstantSource clock, int caller) {
    Instant real = clock.instant();
    if (!isSystemClock(clock)) {
      return real;
    }
    long realNanos = real.getEpochSecond() * NANOS_PER_SECOND + real.getNano();
    return Instant.ofEpochSecond(0, Tracer.consumeValue(Source.EPOCH_NANOS, caller, realNanos));
  }

  public static long millis(InstantSource clock, int caller) {
    return clock.getClass().getClassLoader() == null
        ? instant(clock, caller).toEpochMilli()
        : clock.millis();
  }

  public static Calendar getInstance(int caller) {
    Calendar calendar = Calendar.getInstance();
    calendar.setTimeInMillis(currentTimeMillis(caller));
    return calendar;
  }

  /** Returns the argument for the {@code now(Clock)} method of a {@code java.time} class. */
  public static Clock fixClock(Clock clock, int caller) {
    return isSystemClock(clock) ? Clock.fixed(instant(clock, caller), clock.getZone()) : clock;
  }

  public static Clock fixClock(ZoneId zone, int caller) {
    return fixClock(Clock.system(zone), caller);
  }

  public static Clock fixClock(int caller) {
    return new DefaultZoneClock(instant(Clock.systemUTC(), caller));
  }

  private static boolean isSystemClock(InstantSource clock) {
    return clock.getClass().getName().startsWith("java.time.Clock$System");
  }

  /** Reads the default zone only on demand, since the first read fixes it for the process. */
  private static final class DefaultZoneClock extends Clock {
    private final Instant instant;

    DefaultZoneClock(Instant instant) {
      this.instant = instant;
    }

    @Override
    public Instant instant() {
      return instant;
    }

    @Override
    public ZoneId getZone() {
      return ZoneId.systemDefault();
    }

    @Override
    public Clock withZone(ZoneId zone) {
      return Clock.fixed(instant, zone);
    }
  }
}
