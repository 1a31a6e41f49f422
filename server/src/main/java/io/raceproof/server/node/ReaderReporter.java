package io.raceproof.server.node;

import io.raceproof.protocol.cluster.ReaderRegistry;
import io.raceproof.protocol.cluster.ReaderRegistry.SitePage;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongFunction;

/** Tells the leader of the reading sites that a collector has examples of. Not thread-safe. */
final class ReaderReporter {
  static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  /** A report without sites only finds out whether a new leader needs them all again. */
  private static final long IDLE_INTERVAL_NANOS = Duration.ofSeconds(5).toNanos();

  /** A slow leader gets fewer reports. */
  private static final int INTERVAL_PER_ROUND_TRIP = 5;

  private static final int MAX_BACKOFF_EXPONENT = 5;

  private final String collectorId;
  private final ReaderRegistry registry;
  private final LongFunction<SitePage> pages;
  private long cursor;
  private int failureCount;
  private long nextReportNanos = System.nanoTime();
  private long nextIdleReportNanos = nextReportNanos;

  /** {@code pages} returns the sites after a cursor. */
  ReaderReporter(String collectorId, ReaderRegistry registry, LongFunction<SitePage> pages) {
    this.collectorId = collectorId;
    this.registry = registry;
    this.pages = pages;
  }

  void sendReportIfDue() throws IOException {
    if (System.nanoTime() - nextReportNanos < 0) {
      return;
    }
    SitePage page = pages.apply(cursor);
    if (page.sites().isEmpty() && System.nanoTime() - nextIdleReportNanos < 0) {
      return;
    }
    long startNanos = System.nanoTime();
    try {
      cursor = registry.reportReaderSites(collectorId, page);
    } catch (IOException e) {
      long backoffNanos = POLL_INTERVAL.toNanos() << Math.min(MAX_BACKOFF_EXPONENT, failureCount++);
      nextReportNanos = System.nanoTime() + ThreadLocalRandom.current().nextLong(backoffNanos);
      throw e;
    }
    failureCount = 0;
    nextReportNanos = startNanos + INTERVAL_PER_ROUND_TRIP * (System.nanoTime() - startNanos);
    nextIdleReportNanos = System.nanoTime() + IDLE_INTERVAL_NANOS;
  }
}
