package io.raceproof.replay.sandbox;

import java.time.Instant;

/**
 * Diagnostics on standard error. With {@link #VARIABLE} set to {@code runs} a sandbox prints each
 * run; with any other value also service output and agent messages.
 */
public final class SandboxLog {
  public static final String VARIABLE = "RACEPROOF_SANDBOX_LOG";

  private static final boolean ENABLED =
      !System.getenv().getOrDefault(VARIABLE, "runs").equals("runs");

  private SandboxLog() {}

  public static void printLine(String source, Object message) {
    if (ENABLED) {
      String text = message.toString().replaceAll("\\p{Cntrl}", " ");
      System.err.println(Instant.now() + " [" + source + "] " + text);
    }
  }
}
