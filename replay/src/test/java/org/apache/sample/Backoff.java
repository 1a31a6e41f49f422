package org.apache.sample;

/** Test code in a package that the agent classifies as a library. */
public final class Backoff {
  private Backoff() {}

  public static String returnAfterSleep(String result, long millis) throws InterruptedException {
    Thread.sleep(millis);
    return result;
  }
}
