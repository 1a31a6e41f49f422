package io.raceproof.protocol.io;

import io.raceproof.protocol.witness.Witness;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Prints when batches, windows and witnesses reach each stage, for {@code bin/scale timeline}. A
 * line on standard error has the tab-separated fields {@code timeline}, the Unix time in
 * microseconds, an id of the process, the stage and its values. Thread-safe.
 */
public final class Timeline {
  /**
   * Off unless set, because a busy collector prints hundreds of lines per second. Set it to measure
   * a run, as in journal/where-time-goes.md.
   */
  public static final String VARIABLE = "RACEPROOF_TIMELINE";

  public static final boolean ENABLED = !System.getenv().getOrDefault(VARIABLE, "").isEmpty();

  /** Sandboxes share their worker's standard error, and have equal process ids. */
  private static final String PROCESS_ID =
      Integer.toHexString(ThreadLocalRandom.current().nextInt());

  /** Each comment lists the stage's values. A witness is its anomaly, key hash and end time. */
  public enum Stage {
    /** A sampled batch: the microseconds since its creation, and since its arrival. */
    ACKNOWLEDGED,
    /** A window: its epoch second, and its number of incomplete partitions. */
    SEALED,
    /** The first witness of a class on a collector. */
    FOUND,
    /** A witness of a class that had no decision: whether it is complete. */
    OFFERED,
    /** A witness that the controller asked for. */
    ACCEPTED,
    /** A witness whose candidate the controller stored: whether it is complete, and its key. */
    QUEUED,
    /** A witness whose job a worker leased. */
    LEASED,
    /** A witness whose replay begins in this process. */
    REPLAYING,
    /** The microseconds for which the current replay waited for processes, and their number. */
    STARTED,
    /** The current replay begins to prove a schedule that it has found. */
    PROVING,
    /** The current replay has its proof, and begins to minimize it. */
    MINIMIZING,
    /** The current replay ends: its verdict. */
    REPLAYED
  }

  private Timeline() {}

  public static void logStage(Stage stage, Object... values) {
    if (ENABLED) {
      // println may write the line break separately, after another process's line.
      System.err.print(formatLine(Instant.now(), PROCESS_ID, stage, List.of(values)) + "\n");
    }
  }

  static String formatLine(Instant time, String processId, Stage stage, List<Object> values) {
    StringJoiner line =
        new StringJoiner("\t")
            .add("timeline")
            .add(Long.toString(ChronoUnit.MICROS.between(Instant.EPOCH, time)))
            .add(processId)
            .add(stage.name().toLowerCase(Locale.ROOT));
    for (Object value : values) {
      if (value instanceof Witness witness) {
        line.add(witness.anomaly().name())
            .add(Long.toHexString(witness.keyHash()))
            .add(Long.toString(witness.endMicros()));
      } else {
        line.add(value.toString().replaceAll("\\p{Cntrl}", " "));
      }
    }
    return line.toString();
  }
}
