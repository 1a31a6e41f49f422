package io.raceproof.replay.sandbox;

import java.time.Instant;

/** Copies service output and agent messages to standard error if {@link #VARIABLE} is set. */
public final class SandboxLog {
  public static final String VARIABLE = "RACEPROOF_SANDBOX_LOG";

  private static final boolean ENABLED = System.getenv(VARIABLE) != null;

  private SandboxLog() {}

  public static void printLine(String source, Object message) {
    if (ENABLED) {
      String text = message.toString().replaceAll("\\p{Cntrl}", " ");
      System.err.println(Instant.now() + " [" + source + "] " + text);
    }
  }
}
