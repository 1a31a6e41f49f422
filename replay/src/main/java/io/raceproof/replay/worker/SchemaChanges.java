package io.raceproof.replay.worker;

import io.raceproof.protocol.cluster.OperationSource;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.event.ValueSummary;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.witness.OperationQuery;
import io.raceproof.replay.plan.Events;
import io.raceproof.stores.api.SchemaRead;
import io.raceproof.stores.api.StoreDrivers;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Checks that the constraints which the actors' writes carry were current. The agent of a busy
 * writer reads them once a minute, so only its next read shows that.
 *
 * @param actors the recorded traces of a proof's actors
 */
record SchemaChanges(OperationSource operations, List<Trace> actors) {
  /** The time for a read, and for its event to reach a collector. */
  private static final Duration DELIVERY_DELAY = Duration.ofSeconds(5);

  /** Bounds the effect of an agent's clock that is ahead. */
  private static final Duration MAX_DELAY = DELIVERY_DELAY.plusMinutes(1);

  /** Far more than the agent's refresh interval, and far less than a query quota's period. */
  private static final Duration MAX_READ_INTERVAL = Duration.ofMinutes(10);

  private static final Duration POLL_INTERVAL = Duration.ofSeconds(5);

  interface Sleeper {
    void sleep(long millis) throws InterruptedException;
  }

  private record PendingRead(Event write, SchemaRead read) {
    boolean exceedsQuota() {
      return read.dueAt()
          .isAfter(
              Instant.ofEpochMilli(write.position().endMicros() / 1000).plus(MAX_READ_INTERVAL));
    }
  }

  /** Returns how long after {@code now} the collectors hold the result of every pending read. */
  Duration computeDelay(Instant now) {
    return listPendingReads().stream()
        .filter(pending -> !pending.exceedsQuota())
        .map(pending -> Duration.between(now, pending.read.dueAt()).plus(DELIVERY_DELAY))
        .filter(delay -> !delay.isNegative())
        .map(delay -> Collections.min(List.of(delay, MAX_DELAY)))
        .max(Comparator.naturalOrder())
        .orElse(Duration.ZERO);
  }

  /**
   * Polls until every pending read has completed, for at most one refresh interval. A read may be
   * late, and the logs may hold none by the time of a replay.
   */
  void awaitReads(Sleeper sleeper) throws IOException, InterruptedException {
    for (long pollCount = MAX_DELAY.dividedBy(POLL_INTERVAL);
        pollCount > 0 && hasMissingRead();
        pollCount--) {
      sleeper.sleep(POLL_INTERVAL.toMillis());
    }
  }

  /** Whether the collectors show no read of some write's schema that began after that write. */
  boolean hasMissingRead() throws IOException {
    Set<OperationQuery> queries = new HashSet<>();
    List<PendingRead> latestFirst =
        listPendingReads().stream()
            .filter(pending -> !pending.exceedsQuota())
            .sorted(Comparator.comparing(PendingRead::write, Events.BY_START.reversed()))
            .toList();
    for (PendingRead pending : latestFirst) {
      Resource key = pending.read.completionKey();
      if (key != null
          && queries.add(OperationQuery.ofRead(pending.write.origin(), key))
          && !isAnnouncedAfterWrite(pending, key)) {
        return true;
      }
    }
    return false;
  }

  private boolean isAnnouncedAfterWrite(PendingRead pending, Resource key) throws IOException {
    return operations
        .findOperations(
            OperationQuery.ofRead(pending.write.origin(), key),
            pending.read.dueAt().toEpochMilli() * 1000)
        .stream()
        .anyMatch(event -> getChangeMicros(event) > pending.write.position().startMicros());
  }

  Optional<Verdict> findDoubt() throws IOException {
    // An agent emits a read's changes before its completion, so the lookups take the reverse order.
    boolean readMissing = hasMissingRead();
    Set<OperationQuery> queries = new HashSet<>();
    for (PendingRead pending : listPendingReads()) {
      if (pending.exceedsQuota()) {
        return Optional.of(
            new Verdict.Inconclusive(
                "A replay reproduced a harm that production has not shown, but the account's query quota kept the agent from reading the current constraints of table "
                    + pending.read.changeKey().key(),
                "raise MAX_QUERIES_PER_HOUR, and wait for a later occurrence"));
      }
      OperationQuery query =
          OperationQuery.ofRead(pending.write.origin(), pending.read.changeKey());
      if (queries.add(query) && isAnnouncedAfterWrite(pending, pending.read.changeKey())) {
        return Optional.of(
            new Verdict.Inconclusive(
                "A replay reproduced a harm, but the constraints of table "
                    + pending.read.changeKey().key()
                    + " changed in production at about that time",
                "update the dump in `services."
                    + pending.write.origin().service()
                    + ".databases`, and wait for a later occurrence"));
      }
    }
    return readMissing
        ? Optional.of(
            new Verdict.Inconclusive(
                "A replay reproduced a harm that production has not shown, but the writing process did not report whether its tables had gained a constraint; it may have exited",
                "wait for a later occurrence"))
        : Optional.empty();
  }

  private static long getChangeMicros(Event announcement) {
    return announcement.position().startMicros()
        - ValueSummary.of(announcement.operation().request()).number();
  }

  private List<PendingRead> listPendingReads() {
    return actors.stream()
        .flatMap(actor -> actor.events().stream())
        .filter(event -> event.kind() == EventKind.COMMAND)
        .flatMap(
            write ->
                StoreDrivers.findStoreDriver(write.operation().protocol()).stream()
                    .flatMap(driver -> driver.listPendingSchemaReads(write).stream())
                    .map(read -> new PendingRead(write, read)))
        .toList();
  }
}
