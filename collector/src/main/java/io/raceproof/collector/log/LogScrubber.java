package io.raceproof.collector.log;

import io.raceproof.collector.platform.Disk;
import io.raceproof.collector.platform.Platform;
import io.raceproof.collector.platform.Scheduler;
import io.raceproof.collector.platform.Worker;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies the checksum of every record in turn, at a bounded rate, because most records are never
 * read otherwise. A pass starts at the newest segment, so that on a log which grows faster, it does
 * not verify only the records that are about to expire. Its reads also show a disk that hangs only
 * on reads. See journal/log-scrubbing.md. Confined to the collector's thread.
 */
public final class LogScrubber {
  public static final long BYTES_PER_SECOND = 8 << 20;

  private static final Logger LOGGER = LoggerFactory.getLogger(LogScrubber.class);
  private static final long BUSY_BYTES_PER_SECOND = 1 << 20;
  private static final int CHUNK_BYTES = 1 << 20;
  private static final long MIN_PASS_INTERVAL_MICROS = 10_000_000;

  /** A report to the other holder has no reply, so it is repeated in case it was lost. */
  private static final int MAX_REPORT_COUNT = 3;

  private final BatchLog log;
  private final Disk disk;
  private final Scheduler scheduler;
  private final Worker reader;
  private final Consumer<LogEntry> onCorrupt;
  private final Map<LogEntry, Integer> reportCounts = new HashMap<>();
  private long segmentId = Long.MAX_VALUE;
  private int entryIndex;
  private long passStartMicros;
  private long nextReadMicros;
  private long readStartMicros;
  private boolean reading;

  public LogScrubber(Platform platform, BatchLog log, Consumer<LogEntry> onCorrupt) {
    this.log = log;
    this.disk = platform.disk();
    this.scheduler = platform.scheduler();
    this.reader = platform.createWorker("scrub");
    this.onCorrupt = onCorrupt;
    // Recovery has just read the whole log.
    this.passStartMicros = scheduler.getMonotonicMicros() + MIN_PASS_INTERVAL_MICROS;
    this.nextReadMicros = passStartMicros;
  }

  /** Returns how long the current read has lasted, or 0. */
  public long measureReadMicros() {
    return reading ? scheduler.getMonotonicMicros() - readStartMicros : 0;
  }

  /** Starts the next read if it is due. Call it at every tick. */
  public void advanceScrub(boolean busy) {
    long now = scheduler.getMonotonicMicros();
    if (reading || now < nextReadMicros) {
      return;
    }
    List<List<LogEntry>> runs = takeRuns();
    long byteCount = runs.stream().flatMap(List::stream).mapToLong(LogEntry::getLength).sum();
    // Ticks are coarser than the pauses, so each pause starts where the previous one was due.
    nextReadMicros =
        Math.max(nextReadMicros, now - 1_000_000L * CHUNK_BYTES / BYTES_PER_SECOND)
            + 1_000_000 * byteCount / (busy ? BUSY_BYTES_PER_SECOND : BYTES_PER_SECOND);
    if (byteCount < CHUNK_BYTES) {
      segmentId = Long.MAX_VALUE;
      entryIndex = 0;
      reportCounts.keySet().removeIf(LogEntry::isDeleted);
      passStartMicros = Math.max(now, passStartMicros + MIN_PASS_INTERVAL_MICROS);
      nextReadMicros = Math.max(nextReadMicros, passStartMicros);
    }
    reading = true;
    readStartMicros = now;
    reader.submitTask(
        () -> runs.stream().flatMap(run -> listCorrupt(run).stream()).toList(),
        this::finishRead,
        failure -> {
          LOGGER.warn("Verifying the log failed", failure);
          finishRead(List.of());
        });
  }

  /**
   * Returns the next entries, by segment. They total less than a chunk only at the end of a pass.
   */
  private List<List<LogEntry>> takeRuns() {
    List<List<LogEntry>> runs = new ArrayList<>();
    long byteCount = 0;
    for (Segment segment = log.findSegmentThrough(segmentId);
        segment != null && byteCount < CHUNK_BYTES;
        segment = log.findSegmentThrough(segment.id - 1)) {
      int firstIndex = segment.id == segmentId ? entryIndex : 0;
      segmentId = segment.id;
      for (entryIndex = firstIndex;
          entryIndex < segment.entries.size() && byteCount < CHUNK_BYTES;
          entryIndex++) {
        byteCount += segment.entries.get(entryIndex).getLength();
      }
      if (entryIndex > firstIndex) {
        runs.add(List.copyOf(segment.entries.subList(firstIndex, entryIndex)));
      }
    }
    return runs;
  }

  /** Runs on the worker. After an I/O error it halves {@code run} to find the affected records. */
  private List<LogEntry> listCorrupt(List<LogEntry> run) {
    LogEntry first = run.get(0);
    LogEntry last = run.get(run.size() - 1);
    try {
      byte[] bytes =
          disk.readUncached(
              first.segmentId, first.offset, last.offset + last.getLength() - first.offset);
      return run.stream()
          .filter(entry -> !LogRecord.isIntact(bytes, entry.offset - first.offset))
          .toList();
    } catch (IOException e) {
      if (run.size() == 1) {
        return run;
      }
      List<LogEntry> corrupt = new ArrayList<>(listCorrupt(run.subList(0, run.size() / 2)));
      corrupt.addAll(listCorrupt(run.subList(run.size() / 2, run.size())));
      return corrupt;
    }
  }

  private void finishRead(List<LogEntry> unreadable) {
    reading = false;
    // Retention may have deleted a segment during its read.
    List<LogEntry> corrupt = unreadable.stream().filter(entry -> !entry.isDeleted()).toList();
    List<LogEntry> found = corrupt.stream().filter(entry -> !entry.isUnreadable()).toList();
    if (!found.isEmpty()) {
      LOGGER.warn(
          "{} log records are corrupt, the first at offset {} of segment {}; their other holders copy them again",
          found.size(),
          found.get(0).offset,
          found.get(0).segmentId);
    }
    corrupt.stream()
        .filter(entry -> reportCounts.merge(entry, 1, Integer::sum) <= MAX_REPORT_COUNT)
        .forEach(onCorrupt);
  }
}
