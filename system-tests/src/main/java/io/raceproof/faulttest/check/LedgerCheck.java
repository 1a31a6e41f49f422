package io.raceproof.faulttest.check;

import io.raceproof.faulttest.history.History;
import io.raceproof.faulttest.history.Micros;
import io.raceproof.protocol.batch.Gap;
import io.raceproof.protocol.status.EmitterStatus;
import io.raceproof.protocol.status.EventCounts;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Compares the cluster's ledger and windows with the clients' own counts. */
record LedgerCheck(HistoryIndex index, Consumer<Violation> violations) {
  /** Requires each sample to balance, and to claim no more than had been sent. */
  void checkSamples() {
    for (History.StatusSample sample : index.getHistory().statusSamples()) {
      checkBalance("the cluster", sample.events(), index.getHistory().batches(), sample);
      for (EmitterHistory emitter : index.listEmitters()) {
        emitter
            .findSample(sample)
            .ifPresent(
                counts ->
                    checkBalance(
                        emitter.getOrigin().instanceId(),
                        counts.events(),
                        emitter.getBatches(),
                        sample));
      }
    }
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
              List<History.SentBatch> batches = index.listBatches(emitterId);
              List<Gap> gaps =
                  batches.stream().flatMap(batch -> batch.header().gaps().stream()).toList();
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
    WindowTimeline windows = new WindowTimeline(index.getHistory().statusSamples());
    Set<Long> reportedSeconds = new HashSet<>();
    index.getHistory().conflicts().stream()
        .flatMap(conflict -> index.listAwaitedLateAccesses(conflict).stream())
        .filter(
            access ->
                windows.wasEverComplete(access.startMicros() / Micros.SECOND)
                    && reportedSeconds.add(access.startMicros() / Micros.SECOND))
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
}
