package io.raceproof.faulttest.check;

import io.raceproof.faulttest.history.History;
import io.raceproof.protocol.batch.Gap;
import io.raceproof.protocol.status.EventCounts;
import java.util.List;
import java.util.function.Consumer;

/** Compares what the status showed of one emitter with what it sent and how its process ended. */
record EmitterCheck(HistoryIndex index, EmitterHistory emitter, Consumer<Violation> violations) {
  void checkEmitter() {
    List<History.StatusSample> samples = index.getHistory().statusSamples();
    samples.stream()
        .filter(
            sample ->
                !emitter.wasSignalledBefore(sample.micros())
                    && !emitter.wasWronglyRetired(sample.micros(), sample.micros()))
        .filter(
            sample -> emitter.findSample(sample).filter(History.EmitterSample::retired).isPresent())
        .findFirst()
        .ifPresent(
            sample ->
                addViolation(
                    Violation.Rule.ONLY_DEATH_RETIRES_EMITTERS,
                    "was running but retired at " + index.describeTime(sample.micros())));
    // The status may forget a retired emitter, but must list a running one to the end.
    boolean ended = emitter.wasSignalledBefore(Long.MAX_VALUE);
    History.EmitterSample last =
        samples.stream()
            .skip(ended ? 0 : Math.max(0, samples.size() - 1))
            .flatMap(sample -> emitter.findSample(sample).stream())
            .reduce((earlier, later) -> later)
            .orElse(new History.EmitterSample(EventCounts.ZERO, false, false));
    if (!emitter.endedUnsealed()) {
      checkExactTotals(last.events());
    } else if (emitter.getBatches().stream().anyMatch(History.SentBatch::isAcknowledged)) {
      checkUnsealedEnd(last);
    }
  }

  private void checkExactTotals(EventCounts actual) {
    long sent = emitter.countEvents(batch -> true);
    long lost = emitter.listGaps().stream().mapToLong(Gap::eventCount).sum();
    long sampledOut =
        emitter.listGaps().stream()
            .filter(gap -> gap.cause() == Gap.Cause.SAMPLED_OUT)
            .mapToLong(Gap::eventCount)
            .sum();
    EventCounts expected =
        new EventCounts(
            sent + lost, 0, sent, 0, sent, actual.refused(), sampledOut, lost - sampledOut);
    if (!actual.equals(expected)) {
      addViolation(
          Violation.Rule.LEDGER_MATCHES_CLIENTS,
          "ends with " + actual.toMap() + "; expected " + expected.toMap());
    }
  }

  /** Its unacknowledged batches may or may not be stored. */
  private void checkUnsealedEnd(History.EmitterSample last) {
    long acknowledged = emitter.countEvents(History.SentBatch::isAcknowledged);
    if (last.events().analyzed() < acknowledged) {
      addViolation(
          Violation.Rule.LEDGER_MATCHES_CLIENTS,
          "ends with " + last.events().toMap() + "; collectors acknowledged " + acknowledged);
    }
    boolean lastSealSent =
        emitter.getBatches().stream().anyMatch(batch -> batch.header().seal().last());
    if (!last.retired() || !(last.unsealedTail() || lastSealSent)) {
      addViolation(
          Violation.Rule.LOSSES_ARE_DECLARED,
          "ended without a last seal, but the status shows " + last);
    }
  }

  private void addViolation(Violation.Rule rule, String predicate) {
    violations.accept(
        rule.createViolation(EmitterHistory.describeOrigin(emitter.getOrigin()) + " " + predicate));
  }
}
