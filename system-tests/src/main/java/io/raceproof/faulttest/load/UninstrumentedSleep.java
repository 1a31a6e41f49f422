package io.raceproof.faulttest.load;

/** A sleep that the agent does not rewrite, because it skips Raceproof's own packages. */
public final class UninstrumentedSleep {
  private UninstrumentedSleep() {}

  public static void sleepMillis(long millis) throws InterruptedException {
    Thread.sleep(millis);
  }
}
