package io.raceproof.analysis.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.analysis.shard.AccessHistory.Request;
import io.raceproof.protocol.batch.AccessRecord;
import io.raceproof.protocol.batch.AccessView;
import io.raceproof.protocol.clock.StepPath;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.EventId;
import io.raceproof.protocol.event.ValueSummary;
import io.raceproof.protocol.witness.Anomaly;
import io.raceproof.protocol.witness.MissingEvidence;
import io.raceproof.protocol.witness.Signature;
import io.raceproof.protocol.witness.Witness;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ResourceShardTest {
  private static final long KEY = 100;

  private final AccessHistory history = new AccessHistory(256 << 20);

  @Test
  void lostUpdateGivesOneWitness() {
    Request first = history.startRequest(KEY, 0);
    Request second = history.startRequest(KEY, 1);
    first.addRead(2, 10);
    second.addRead(3, 10);
    first.addWrite(4, 9);
    second.addWrite(5, 9);

    assertThat(history.runShard())
        .singleElement()
        .satisfies(
            witness -> {
              assertThat(witness.anomaly()).isEqualTo(Anomaly.OVERWRITTEN_READ);
              assertThat(witness.first()).isEqualTo(new EventId(first.traceId, StepPath.of(2)));
              assertThat(witness.second()).isEqualTo(new EventId(second.traceId, StepPath.of(2)));
              assertThat(witness.startMicros()).isEqualTo(AccessHistory.toMicros(2));
              assertThat(witness.missingEvidence()).isEmpty();
            });
    assertThat(history.occurrenceCount).isEqualTo(1);
    assertThat(history.shard.isRewritten(7)).isTrue();
  }

  @Test
  void watermarkJumpLeavesALaterOccurrenceItsOwnWitness() {
    for (long millis : List.of(0L, 2100L)) {
      Request first = history.startRequest(KEY + millis, millis);
      Request second = history.startRequest(KEY + millis, millis + 1);
      first.addRead(millis + 2, 10);
      second.addRead(millis + 3, 10);
      first.addWrite(millis + 40, 9);
      // The later occurrence is longer, so it ranks below the first.
      second.addWrite(millis + 80 + millis / 100, 9);
    }
    history.accesses.stream().map(AccessView::of).forEach(history.shard::addAccess);

    history.shard.advanceTo(AccessHistory.toMicros(10_000));

    assertThat(history.witnesses).extracting(Witness::keyHash).containsExactly(KEY + 2100, KEY);
    assertThat(history.occurrenceCount).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "5, 0"})
  void serialAccessesArePredictedOnlyIfTheRequestsOverlap(
      long secondStartMillis, int expectedCount) {
    Request first = history.startRequest(KEY, 0);
    first.addRead(2, 10);
    first.addWrite(3, 9);
    Request second = history.startRequest(KEY, secondStartMillis);
    second.addRead(6, 9);
    second.addWrite(7, 8);

    assertThat(history.runShard())
        .hasSize(expectedCount)
        .allMatch(witness -> witness.anomaly() == Anomaly.NONE);
  }

  @Test
  void valuesRevealAnOverwrittenReadThatClockErrorHides() {
    for (long millis : List.of(0L, 3000L)) {
      Request request = history.startRequest(KEY, millis);
      request.addRead(millis + 1, 5);
      request.addWrite(millis + 2, 4);
    }

    assertThat(history.runShard())
        .extracting(Witness::anomaly)
        .containsExactly(Anomaly.OVERWRITTEN_READ);
  }

  @Test
  void valuesRevealAnOverwrittenReadWhenTheLostWriteArrivesLate() {
    for (long millis : List.of(1000L, 0L)) {
      Request request = history.startRequest(KEY, millis);
      request.addRead(millis + 1, 5);
      request.addWrite(millis + 2, 4);
      history.runShard(20_000 - 10 * millis);
    }

    assertThat(history.witnesses)
        .extracting(Witness::anomaly)
        .containsExactly(Anomaly.OVERWRITTEN_READ);
  }

  @ParameterizedTest
  @CsvSource({"600, 1", "1100, 0"})
  void keyThatIsStillAbsentAfterAWriteIsAConflictUnlessItMayHaveExpired(
      long secondMillis, int expectedCount) {
    for (long millis : List.of(0L, secondMillis)) {
      Request request = history.startRequest(KEY, millis);
      request.addAccess(
          AccessHistory.READ_SITE,
          AccessType.READ,
          millis + 1,
          ValueSummary.ABSENT,
          ValueSummary.ABSENT);
      request.addWrite(millis + 2, 4);
    }

    assertThat(history.runShard())
        .hasSize(expectedCount)
        .allMatch(witness -> witness.anomaly() == Anomaly.OVERWRITTEN_READ);
  }

  @Test
  void parallelBranchesConflictAndOrderedStepsDoNot() {
    Request root = history.startRequest(KEY, 0);
    root.addWrite(1, 10);
    Request left = root.forkBranch();
    Request right = root.forkBranch();
    left.addRead(2, 10);
    right.addRead(3, 10);
    left.addWrite(4, 11);
    right.addWrite(5, 12);

    assertThat(history.runShard())
        .extracting(
            witness ->
                witness.anomaly() + " " + witness.first().path() + " " + witness.second().path())
        .containsExactly("OVERWRITTEN_READ 2.2 3.2");
  }

  @Test
  void readStaysOpenWhileAHotKeyChanges() {
    Request job = history.startRequest(KEY, 0);
    job.addRead(1, 0);
    for (int millis = 2; millis < 55_000; millis++) {
      history.startRequest(KEY, millis).addIncrement(millis, millis - 2L, millis - 1L);
    }
    job.addWrite(55_001, 0);

    history.runShard(50_000);
    assertThat(history.shard.listHotKeys())
        .singleElement()
        .satisfies(key -> assertThat(key.accessesPerSecond()).isBetween(990L, 1010L));
    assertThat(history.runShard())
        .anyMatch(
            witness ->
                witness.anomaly() == Anomaly.OVERWRITTEN_READ
                    && witness.second().traceId() == job.traceId
                    && witness.missingEvidence().isEmpty());
  }

  @ParameterizedTest
  @CsvSource({"9999, -1", "1, 1"})
  void lastPairBeforeAThresholdHasItsOwnClass(long initialValue, long delta) {
    long lastTraceId = 0;
    for (int pair = 0; pair < 5000; pair++) {
      lastTraceId = addSharedCheck(KEY, pair * 10L, initialValue + 2 * delta * pair, delta);
    }
    Request refused = history.startRequest(KEY, 50_010);
    refused.addRead(50_011, initialValue + 10_000 * delta);

    assertThat(history.runShard()).hasSizeLessThan(120);
    assertThat(listWitnessesOfNewClasses(lastTraceId))
        .anyMatch(witness -> witness.relatedTraceIds().contains(refused.traceId));
  }

  @Test
  void lostWriteOnAHotKeyIsFarFromBothEndsOfTheStaleSection() {
    Request writeBack = history.startRequest(KEY, 0);
    writeBack.addRead(1, 0);
    for (int millis = 2; millis < 251; millis++) {
      history.startRequest(KEY, millis).addIncrement(millis, millis - 2L, millis - 1L);
    }
    writeBack.addWrite(251, 0);

    // Each increment's trace id equals its time.
    assertThat(history.runShard())
        .singleElement()
        .satisfies(witness -> assertThat(witness.first().traceId()).isBetween(120L, 130L));
  }

  @Test
  void pathExampleComesFromTheSameCodeUnderAnotherEndpoint() {
    Request example = history.startRequest(KEY + 1, 0);
    example.endpointId = 1;
    example.addRead(1, 1);
    example.addWrite(2, 2);
    Request samePath = history.startRequest(KEY + 2, 10);
    samePath.endpointId = 2;
    for (Request request :
        List.of(samePath, history.startRequest(KEY, 10), history.startRequest(KEY, 10))) {
      request.addAccess(
          AccessHistory.READ_SITE, AccessType.READ, 11, ValueSummary.ABSENT, ValueSummary.ABSENT);
      request.addWrite(20 + request.traceId, 1);
    }

    assertThat(history.runShard())
        .singleElement()
        .satisfies(
            witness -> assertThat(witness.relatedTraceIds()).containsExactly(example.traceId));
  }

  @Test
  void limitIsLearnedAcrossKeys() {
    for (int key = 1; key <= 20; key++) {
      addSharedCheck(key, key * 100L, 498, 1);
    }
    long harmfulTraceId = addSharedCheck(KEY, 10_000, 499, 1);

    history.runShard();
    assertThat(listWitnessesOfNewClasses(harmfulTraceId)).hasSize(1);
  }

  @Test
  void limitOfOneKeyIsLearnedFromItsRefusals() {
    addSharedCheck(1, 0, 900, 1);
    addSharedCheck(2, 100, 5, 1);
    long harmfulTraceId = addSharedCheck(KEY, 10_000, 49, 1);
    history.startRequest(KEY, 20_000).addRead(20_001, 51);

    history.runShard();
    assertThat(listWitnessesOfNewClasses(harmfulTraceId)).hasSize(1);
  }

  @Test
  void writesOfDistinctFieldsConflictOnlyWithReadsOfTheWholeKey() {
    List<Request> requests = Stream.generate(() -> history.startRequest(KEY, 0)).limit(3).toList();
    for (Request request : requests) {
      request.addRead(request.traceId, 0);
      request.fieldHash = (int) request.traceId;
      request.addWrite(10 + request.traceId, 1);
    }

    assertThat(history.runShard())
        .isNotEmpty()
        .allSatisfy(
            witness -> {
              assertThat(witness.signature())
                  .isEqualTo(Signature.of(7, AccessHistory.READ_SITE, AccessHistory.WRITE_SITE));
              assertThat(witness.anomaly()).isEqualTo(Anomaly.SHARED_CHECK);
              assertThat(witness.relatedTraceIds())
                  .containsExactly(6 - witness.first().traceId() - witness.second().traceId());
            });
  }

  @Test
  void valueThatMovesBackIsReportedWithoutOverlap() {
    history.startRequest(KEY, 0).addWrite(1, 1);
    history.startRequest(KEY, 10_000).addWrite(10_001, 3);
    Request stale = history.startRequest(KEY, 20_000);
    stale.addWrite(20_001, 2);

    assertThat(history.runShard())
        .singleElement()
        .matches(
            witness ->
                witness.anomaly() == Anomaly.REVERSED_WRITES
                    && witness.second().traceId() == stale.traceId);
  }

  @Test
  void incrementsWithoutACheckCommute() {
    history.startRequest(KEY, 0).addIncrement(5, 0, 1);
    history.startRequest(KEY, 0).addIncrement(6, 1, 2);

    assertThat(history.runShard()).isEmpty();
    assertThat(history.shard.hasSeenPattern(7)).isTrue();
    assertThat(history.shard.isRewritten(7)).isFalse();
  }

  @Test
  void changeWithoutARecordedWriteIsMissingEvidence() {
    addReadsOfTwoValues();
    assertThat(listMissingEvidenceCauses()).containsExactly(MissingEvidence.Cause.UNRECORDED_WRITE);
  }

  @Test
  void writeThatWasReplacedBeforeAChangeDoesNotExplainIt() {
    history.startRequest(KEY, -3000).addWrite(-3000, 50);
    history.startRequest(KEY, -2000).addWrite(-2000, 10);
    addReadsOfTwoValues();

    assertThat(listMissingEvidenceCauses()).containsOnly(MissingEvidence.Cause.UNRECORDED_WRITE);
  }

  @Test
  void latestWriteExplainsTheChangeAfterAStaleRead() {
    history.startRequest(KEY, -3000).addWrite(-3000, 10);
    history.startRequest(KEY, -2000).addWrite(-2000, 50);
    addReadsOfTwoValues();

    assertThat(listMissingEvidenceCauses()).isEmpty();
    assertThat(history.witnesses).isNotEmpty();
  }

  @Test
  void changeAfterAnUnansweredWriteIsIndeterminate() {
    addReadsOfTwoValues();
    history
        .startRequest(KEY, 10)
        .addAccess(3, AccessType.WRITE, 11, ValueSummary.UNKNOWN, ValueSummary.UNKNOWN);
    assertThat(listMissingEvidenceCauses())
        .containsExactly(MissingEvidence.Cause.INDETERMINATE_WRITE);
  }

  @Test
  void writeBehindTheWatermarkIsPairedAndExplainsAChange() {
    addReadsOfTwoValues();
    assertThat(history.runShard(8000)).isEmpty();
    Request delayed = history.startRequest(KEY, 10);
    delayed.addWrite(11, 50);

    assertThat(listMissingEvidenceCauses()).isEmpty();
    assertThat(history.witnesses)
        .anyMatch(
            witness ->
                witness.first().traceId() == delayed.traceId
                    && witness.anomaly() == Anomaly.OVERWRITTEN_READ);
  }

  @Test
  void lostUpdateBehindTheWatermarkIsFoundInAnyArrivalOrder() {
    for (int seed = 0; seed < 300; seed++) {
      AccessHistory delayed = new AccessHistory(1 << 20);
      Request first = delayed.startRequest(KEY, 0);
      Request second = delayed.startRequest(KEY, 0);
      first.addRead(1, 100);
      second.addRead(1, 100);
      delayed.startRequest(KEY, 20).addRead(20, 100);
      first.addWrite(40, 99);
      second.addWrite(60, 98);
      Collections.shuffle(delayed.accesses, new Random(seed));
      long millis = 0;
      for (AccessRecord access : delayed.accesses) {
        millis += 4000;
        delayed.shard.advanceTo(AccessHistory.toMicros(millis));
        delayed.shard.addAccess(AccessView.of(access));
      }
      delayed.shard.advanceTo(AccessHistory.toMicros(50_000));

      assertThat(delayed.witnesses)
          .as("seed %d", seed)
          .anyMatch(
              witness ->
                  witness.first().traceId() == first.traceId
                      && witness.second().traceId() == second.traceId
                      && witness.signature().firstSiteId() == AccessHistory.WRITE_SITE);
    }
  }

  @Test
  void singleRaceOnOneKeyIsSelectedAmidTheSameClassOnAnother() {
    for (long millis = 0; millis < 10_000; millis += 10) {
      long keyHash = millis == 5100 ? KEY + 1 : KEY;
      history.startRequest(keyHash, millis).addWrite(millis + 1, 1);
      history.startRequest(keyHash, millis).addWrite(millis + 2, 1);
    }

    assertThat(history.runShard()).anyMatch(witness -> witness.keyHash() == KEY + 1);
  }

  private void addConflictPerPattern(int patternCount, boolean sql) {
    for (int key = 1; key <= patternCount; key++) {
      for (int millis = 1; millis <= 2; millis++) {
        Request request = history.startRequest(key, key);
        request.patternId = key;
        request.derivedValues = sql;
        request.addWrite((long) key + millis, millis);
      }
    }
  }

  @Test
  void sqlPatternsOfOneCommitKeepTheirSignatures() {
    addConflictPerPattern(20, /* sql= */ true);

    assertThat(history.runShard().stream().map(Witness::signature).distinct()).hasSize(20);
  }

  @Test
  void keysWithoutDigitsShareOneSignature() {
    addConflictPerPattern(5000, /* sql= */ false);

    assertThat(history.runShard())
        .extracting(witness -> witness.signature().patternId())
        .containsOnly(Signature.ANY_PATTERN);
    assertThat(LongStream.rangeClosed(1, 5000).filter(history.shard::hasSeenPattern)).hasSize(1024);
  }

  @ParameterizedTest
  @CsvSource({"1, true", "100, false"})
  void onlyEvictionBeforeTheHorizonIsReported(long intervalMillis, boolean expectedEviction) {
    AccessHistory small = new AccessHistory(1 << 20);
    for (long key = 1; key <= 20_000; key++) {
      small.startRequest(key, key * intervalMillis).addRead(key * intervalMillis, 1);
      small.shard.addAccess(AccessView.of(small.accesses.remove(0)));
      small.shard.advanceTo(AccessHistory.toMicros(key * intervalMillis));
    }
    assertThat(small.shard.getEvictedThroughMicros() != 0).isEqualTo(expectedEviction);
  }

  @ParameterizedTest
  @CsvSource({"5000", "100000"})
  void lateWriteMeetsItsPartnerBehindNewerAccesses(long delayMillis) {
    Request timely = history.startRequest(KEY, 0);
    Request late = history.startRequest(KEY, 0);
    timely.addRead(1, 1000);
    timely.addWrite(10, 999);
    for (long millis = 1000; millis < delayMillis; millis += 1000) {
      Request next = history.startRequest(KEY, millis);
      next.addRead(millis + 1, 1000 - millis / 1000);
      next.addWrite(millis + 2, 999 - millis / 1000);
    }
    for (long millis = 0; millis < delayMillis; millis += 10) {
      history.startRequest(KEY + 1 + millis, millis).addRead(millis, 1);
    }
    assertThat(history.runShard(delayMillis)).isEmpty();

    late.addRead(2, 1000);
    late.addWrite(20, 999);

    assertThat(history.runShard())
        .anyMatch(
            witness ->
                witness.anomaly() == Anomaly.OVERWRITTEN_READ
                    && witness.first().traceId() == timely.traceId
                    && witness.second().traceId() == late.traceId);
  }

  @Test
  void lostUpdateAtTheEndOfALateBacklogOnAHotKeyIsFound() {
    for (int millis = 0; millis < 90_000; millis += 2) {
      history.startRequest(KEY, millis).addIncrement(millis, 1, 2);
    }
    history.runShard(95_000);
    for (int millis = 1; millis < 40_000; millis += 2) {
      history.startRequest(KEY, millis).addIncrement(millis, 1, 2);
    }
    Request writeBack = history.startRequest(KEY, 39_990);
    writeBack.addRead(39_991, 2);
    writeBack.addWrite(40_001, 0);

    assertThat(history.runShard())
        .anyMatch(
            witness ->
                witness.anomaly() == Anomaly.OVERWRITTEN_READ
                    && witness.second().traceId() == writeBack.traceId);
  }

  @ParameterizedTest
  @CsvSource({"1, false", "20000, true"})
  void eachPatternCountsAgainstTheMemoryBudget(int patternCount, boolean expectedEviction) {
    AccessHistory small = new AccessHistory(4 << 20);
    for (long key = 1; key <= 20_000; key++) {
      Request request = small.startRequest(key, key);
      request.patternId = key % patternCount;
      request.addRead(key, 1);
    }
    small.runShard();
    assertThat(small.shard.getEvictedThroughMicros() != 0).isEqualTo(expectedEviction);
  }

  @ParameterizedTest
  @CsvSource({"1", "1000000"})
  void budgetOf100BytesPerAccessEvictsNothing(long keyCount) {
    int requestCount = 100_000;
    AccessHistory sized = new AccessHistory(100L * 2 * requestCount);
    for (long count = 0; count < requestCount; count++) {
      long millis = count / 2;
      Request request = sized.startRequest(count % keyCount, millis);
      request.addRead(millis, 5);
      request.addIncrement(millis + 1, 5, 4);
    }

    sized.runShardWithDelays(access -> 0);

    assertThat(sized.shard.getEvictedThroughMicros()).isZero();
  }

  @Test
  void smallerMemoryBudgetEvictsAccesses() {
    for (long key = 1; key <= 20_000; key++) {
      history.startRequest(key, key).addRead(key, 1);
    }
    history.runShard(15_000);
    assertThat(history.shard.getEvictedThroughMicros()).isZero();

    history.shard.setMemoryBytes(1 << 20);
    history.runShard(21_000);

    assertThat(history.shard.getEvictedThroughMicros()).isPositive();
  }

  @Test
  void writeFindsItsReadThatALaggingClockStampedBeforeTheTraceStart() {
    Request stale = history.startRequest(KEY, 5000);
    stale.addRead(1, 10);
    for (long millis = 1; millis < 5000; millis++) {
      history.startRequest(KEY + millis, millis).addRead(millis, 1);
    }
    history.startRequest(KEY, 5001).addWrite(5002, 20);
    stale.addWrite(5003, 9);

    assertThat(history.runShard())
        .anyMatch(witness -> witness.anomaly() == Anomaly.OVERWRITTEN_READ);
  }

  @Test
  void retentionOfALateAccessCountsFromItsArrival() {
    for (long arrivalMillis : List.of(135_000L, 180_000L)) {
      history.runShard(arrivalMillis);
      Request request = history.startRequest(KEY, 0);
      request.addRead(1, 10);
      request.addWrite(2 + request.traceId % 100, 9);
      for (long key = 1; key <= 5000; key++) {
        history.startRequest(KEY + key, key).addRead(key, 1);
      }
    }

    assertThat(history.runShard())
        .extracting(Witness::anomaly)
        .containsExactly(Anomaly.OVERWRITTEN_READ);
  }

  private void addReadsOfTwoValues() {
    Request first = history.startRequest(KEY, 0);
    Request second = history.startRequest(KEY, 0);
    first.addRead(1, 10);
    second.addRead(20, 50);
    second.addWrite(30, 49);
    first.addWrite(40, 9);
  }

  private List<MissingEvidence.Cause> listMissingEvidenceCauses() {
    return history.runShard().stream()
        .flatMap(witness -> witness.missingEvidence().stream())
        .map(MissingEvidence::cause)
        .toList();
  }

  /** Returns the trace id of the second writer. */
  private long addSharedCheck(long keyHash, long millis, long value, long delta) {
    Request first = history.startRequest(keyHash, millis);
    Request second = history.startRequest(keyHash, millis);
    first.addRead(millis + 1, value);
    second.addRead(millis + 2, value);
    first.addIncrement(millis + 3, value, value + delta);
    second.addIncrement(millis + 4, value + delta, value + 2 * delta);
    return second.traceId;
  }

  /** A class that no other pair has is replayed without backoff. */
  private List<Witness> listWitnessesOfNewClasses(long secondTraceId) {
    Set<Long> otherClassIds =
        history.witnesses.stream()
            .filter(witness -> witness.second().traceId() != secondTraceId)
            .map(Witness::classId)
            .collect(Collectors.toSet());
    return history.witnesses.stream()
        .filter(witness -> !otherClassIds.contains(witness.classId()))
        .toList();
  }
}
