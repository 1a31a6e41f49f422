package io.raceproof.faulttest.check;

import io.raceproof.faulttest.history.History;
import io.raceproof.faulttest.history.Micros;
import io.raceproof.protocol.batch.Gap;
import io.raceproof.protocol.cluster.CollectorStatus;
import io.raceproof.protocol.status.EmitterStatus;
import io.raceproof.protocol.status.EventCounts;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Compares the cluster's ledger and windows with the clients' own counts. */
record LedgerCheck(HistoryIndex index, Consumer<Violation> violations) {
  /** Requires each sample to balance, and to claim no more than had been sent. */
  void checkSamples() {
    for (History.StatusSample sample : index.getHistory().statusSamples()) {
      checkBalance("the cluster", sample.events(), index.getHistory().batches(), sample);
      index
          .getBatchesByEmitter()
          .forEach(
              (emitterId, batches) ->
                  findCounts(sample, emitterId)
                      .ifPresent(
                          counts ->
                              checkBalance(
                                  batches.get(0).origin().instanceId(), counts, batches, sample)));
    }
  }

  /** Requires the last sample to equal the clients' counts. */
  void checkTotals() {
    List<History.StatusSample> samples = index.getHistory().statusSamples();
    index
        .getBatchesByEmitter()
        .forEach(
            (emitterId, batches) -> {
              long sent = batches.stream().mapToLong(History.SentBatch::countEvents).sum();
              long lost = streamGaps(batches).mapToLong(Gap::eventCount).sum();
              long sampledOut =
                  streamGaps(batches)
                      .filter(gap -> gap.cause() == Gap.Cause.SAMPLED_OUT)
                      .mapToLong(Gap::eventCount)
                      .sum();
              EventCounts actual =
                  samples.stream()
                      .skip(Math.max(0, samples.size() - 1))
                      .flatMap(sample -> findCounts(sample, emitterId).stream())
                      .findFirst()
                      .orElse(EventCounts.ZERO);
              EventCounts expected =
                  new EventCounts(
                      sent + lost,
                      0,
                      sent,
                      0,
                      sent,
                      actual.refused(),
                      sampledOut,
                      lost - sampledOut);
              if (!actual.equals(expected)) {
                violations.accept(
                    Violation.Rule.LEDGER_MATCHES_CLIENTS.createViolation(
                        batches.get(0).origin().instanceId()
                            + " ends with "
                            + actual.toMap()
                            + "; expected "
                            + expected.toMap()));
              }
            });
  }

  /**
   * Requires each event that was emitted and never sent to lie in a gap record, and the gaps'
   * counts to be exact.
   */
  void checkLosses() {
    index.getHistory().emissions().stream()
        .collect(Collectors.groupingBy(History.Emission::emitterId))
        .forEach(
            (emitterId, emissions) -> {
              List<History.SentBatch> batches =
                  index.getBatchesByEmitter().getOrDefault(emitterId, List.of());
              List<Gap> gaps = streamGaps(batches).toList();
              Map<Long, Long> unsentCounts = new TreeMap<>();
              emissions.forEach(
                  emission ->
                      unsentCounts.put(
                          emission.count().epochSecond(), emission.count().eventCount()));
              batches.forEach(
                  batch ->
                      batch
                          .counts()
                          .forEach(
                              count ->
                                  unsentCounts.merge(
                                      count.epochSecond(), -count.eventCount(), Long::sum)));
              long unsent = unsentCounts.values().stream().mapToLong(Long::longValue).sum();
              long declared = gaps.stream().mapToLong(Gap::eventCount).sum();
              unsentCounts
                  .entrySet()
                  .removeIf(
                      second ->
                          second.getValue() == 0
                              || gaps.stream()
                                  .anyMatch(
                                      gap ->
                                          gap.startMicros() / Micros.SECOND <= second.getKey()
                                              && second.getKey()
                                                  <= gap.endMicros() / Micros.SECOND));
              if (unsent != declared || !unsentCounts.isEmpty()) {
                violations.accept(
                    Violation.Rule.LOSSES_ARE_DECLARED.createViolation(
                        "emitter "
                            + EmitterStatus.formatId(emitterId)
                            + " did not send "
                            + unsent
                            + " events and declared "
                            + declared
                            + "; "
                            + unsentCounts.size()
                            + " seconds with losses have no gap"));
              }
            });
  }

  /** Requires that no second with a late access was ever shown as complete in all partitions. */
  void checkWindows() {
    List<CollectorStatus.WindowSecond> seconds =
        index.getHistory().statusSamples().stream()
            .flatMap(sample -> sample.windows().stream())
            .toList();
    int partitionCount =
        index.getHistory().statusSamples().stream()
            .mapToInt(History.StatusSample::partitionCount)
            .max()
            .orElse(0);
    Set<Long> completeSeconds =
        seconds.stream()
            .filter(second -> second.incomplete() == 0 && second.complete() >= partitionCount)
            .map(CollectorStatus.WindowSecond::epochSecond)
            .collect(Collectors.toCollection(HashSet::new));
    index.getHistory().conflicts().stream()
        .flatMap(conflict -> index.listAccesses(conflict).stream())
        .filter(
            access ->
                access.isLate() && completeSeconds.remove(access.startMicros() / Micros.SECOND))
        .forEach(
            access ->
                violations.accept(
                    Violation.Rule.MISSING_EVENTS_BLOCK_VERDICTS.createViolation(
                        "all windows at "
                            + index.describeTime(access.startMicros())
                            + " were complete without "
                            + HistoryIndex.describeBatch(access.batch()))));
  }

  private void checkBalance(
      String subject,
      EventCounts counts,
      List<History.SentBatch> batches,
      History.StatusSample sample) {
    long forwardedCount =
        batches.stream()
            .filter(batch -> batch.forwardedMicros() <= sample.micros())
            .mapToLong(batch -> batch.header().eventCount())
            .sum();
    // An emitter also reports the batches that the proxy acknowledged and has not forwarded yet.
    long sentCount =
        batches.stream()
            .filter(batch -> batch.sentMicros() <= sample.micros())
            .mapToLong(batch -> batch.header().eventCount())
            .sum();
    if (counts.emitted()
            != counts.acknowledged() + counts.buffered() + counts.sampledOut() + counts.dropped()
        || counts.acknowledged() != counts.analyzed() + counts.pending()
        || counts.analyzed() > forwardedCount
        || counts.acknowledged() > sentCount
        || counts.toMap().values().stream().anyMatch(count -> count < 0)) {
      violations.accept(
          Violation.Rule.LEDGER_BALANCES.createViolation(
              subject
                  + " had "
                  + counts.toMap()
                  + " at "
                  + index.describeTime(sample.micros())
                  + ", when "
                  + sentCount
                  + " events were sent and "
                  + forwardedCount
                  + " forwarded"));
    }
  }

  private static Optional<EventCounts> findCounts(History.StatusSample sample, long emitterId) {
    return Optional.ofNullable(sample.eventsByEmitter().get(EmitterStatus.formatId(emitterId)));
  }

  private static Stream<Gap> streamGaps(List<History.SentBatch> batches) {
    return batches.stream().flatMap(batch -> batch.header().gaps().stream());
  }
}
