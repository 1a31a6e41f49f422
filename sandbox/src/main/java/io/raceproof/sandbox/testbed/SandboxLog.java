package io.raceproof.sandbox.testbed;

import java.time.Instant;
import java.util.Set;

/**
 * Diagnostics on standard error. With {@link #VARIABLE} set to {@code jobs} a sandbox prints the
 * cost of each job; with {@code runs} also each run; with {@code trials} the experiments of each
 * job; with any other value also service output and agent messages. The host masks the secrets in
 * each line.
 */
public final class SandboxLog {
  public static final String VARIABLE = "RACEPROOF_SANDBOX_LOG";

  private static final String LEVEL = System.getenv().getOrDefault(VARIABLE, "");
  private static final boolean ENABLED = !Set.of("", "jobs", "runs", "trials").contains(LEVEL);

  private SandboxLog() {}

  /** Must precede the creation of the host's loggers. */
  public static void configureLoggers() {
    String prefix = "org.slf4j.simpleLogger.log.io.raceproof.replay.";
    if (!LEVEL.isEmpty()) {
      System.setProperty(prefix + "host", "debug");
      System.setProperty(prefix + "minimize", "debug");
      System.setProperty(prefix + "slice", "debug");
      System.setProperty(prefix + "proof.ProcessWarmUp", "debug");
      System.setProperty(prefix + "proof.ReportValidation", "debug");
      System.setProperty(prefix + "proof", ENABLED || LEVEL.equals("runs") ? "debug" : "info");
      System.setProperty(prefix + "experiment", LEVEL.equals("trials") ? "trace" : "debug");
    }
  }

  public static void printLine(String source, Object message) {
    if (ENABLED) {
      String text = message.toString().replaceAll("\\p{Cntrl}", " ");
      System.err.println(Instant.now() + " [" + source + "] " + text);
    }
  }
}
