package io.raceproof.benchmarks.overload;

import io.raceproof.protocol.io.Timeline;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;

/** When some collectors decided each second, according to the {@link Timeline} in their logs. */
final class WindowDecisions {
  /** From {@link SessionFleet#getReleaseMicros}. */
  static final Duration MAX_NORMAL_DELAY = Duration.ofSeconds(3);

  private static final Pattern DECISION =
      Pattern.compile("timeline\t(\\d+)\t\\w+\tsealed\t(\\d+)\t(\\d+)");

  /** The decisions of one second by {@code collectorCount} collectors. */
  private record Decision(int collectorCount, long latestMicros, boolean complete) {
    Decision mergeWith(Decision other) {
      return new Decision(
          collectorCount + other.collectorCount,
          Math.max(latestMicros, other.latestMicros),
          complete && other.complete);
    }
  }

  private final Map<Long, Decision> decisionsBySecond = new HashMap<>();
  private final int collectorCount;
  private final SessionFleet fleet;
  private final long readMicros;

  /** A second that is undecided counts as decided now. */
  WindowDecisions(List<Path> logFiles, SessionFleet fleet) throws IOException {
    collectorCount = logFiles.size();
    this.fleet = fleet;
    readMicros = fleet.readMicros();
    for (Path file : logFiles) {
      try (BufferedReader reader = Files.newBufferedReader(file)) {
        reader.lines().map(DECISION::matcher).filter(Matcher::matches).forEach(this::addDecision);
      }
    }
  }

  /** Returns the time from the release of {@code second} to its last decision. */
  long getDelayMillis(long second) {
    Decision decision = decisionsBySecond.get(second);
    long decidedMicros =
        decision == null || decision.collectorCount < collectorCount
            ? readMicros
            : decision.latestMicros;
    return TimeUnit.MICROSECONDS.toMillis(decidedMicros - fleet.getReleaseMicros(second));
  }

  boolean isIncomplete(long second) {
    Decision decision = decisionsBySecond.get(second);
    return decision != null && !decision.complete;
  }

  /**
   * Returns how many seconds after {@code fromSecond} the last one before {@code toSecond} ended
   * that was incomplete or decided late, or 0.
   */
  long countSecondsUntilNormal(long fromSecond, long toSecond) {
    return LongStream.range(fromSecond, toSecond)
        .filter(
            second -> isIncomplete(second) || getDelayMillis(second) > MAX_NORMAL_DELAY.toMillis())
        .map(second -> second + 1 - fromSecond)
        .max()
        .orElse(0);
  }

  private void addDecision(Matcher line) {
    decisionsBySecond.merge(
        Long.parseLong(line.group(2)),
        new Decision(1, Long.parseLong(line.group(1)), line.group(3).equals("0")),
        Decision::mergeWith);
  }
}
