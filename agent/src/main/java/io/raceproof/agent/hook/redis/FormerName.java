package io.raceproof.agent.hook.redis;

import java.util.concurrent.TimeUnit;

/** The name of the server that held some data until {@code changeNanos}. */
record FormerName(String name, long changeNanos) {
  /** The collectors' default horizon. */
  private static final long LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(60);

  FormerName(String name) {
    this(name, System.nanoTime());
  }

  /** Whether a new access may still conflict with one that was recorded under this name. */
  boolean isRecent() {
    return System.nanoTime() - changeNanos <= LIFETIME_NANOS;
  }
}
