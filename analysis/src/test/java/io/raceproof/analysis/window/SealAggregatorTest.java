package io.raceproof.analysis.window;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.analysis.window.Completeness.State;
import io.raceproof.protocol.batch.BatchHeader;
import io.raceproof.protocol.batch.BatchId;
import io.raceproof.protocol.batch.EmitterLedger;
import io.raceproof.protocol.batch.Gap;
import io.raceproof.protocol.batch.Seal;
import io.raceproof.protocol.cluster.EmitterProgress;
import io.raceproof.protocol.cluster.EmitterRegistration;
import io.raceproof.protocol.cluster.Retirement;
import io.raceproof.protocol.cluster.RosterEntry;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.witness.MissingEvidence;
import io.raceproof.protocol.witness.MissingEvidence.Cause;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** Batch {@code n} of the emitter seals second {@code 100 + n}, and the deadline is 15 s. */
class SealAggregatorTest {
  private static final long SECOND = 1_000_000;
  private static final long EMITTER_ID = 7;
  private static final long PATTERN_ID = 11;
  private static final long OTHER_PATTERN_ID = 12;
  private static final long KEY_HASH = 21;
  private static final EmitterRegistration REGISTRATION =
      new EmitterRegistration(new Origin(EMITTER_ID, "cart", "cart-1", ""), 100 * SECOND, "");

  private final SealAggregator seals = createAggregator();

  @Test
  void completesSealedWindowsOnlyAfterARosterRead() {
    addBatches(0, 9);
    seals.confirmRoster(105 * SECOND);
    assertThat(judgeSecond(104, PATTERN_ID, 110).state()).isEqualTo(State.COMPLETE);
    assertThat(judgeSecond(105, PATTERN_ID, 110).state()).isEqualTo(State.OPEN);
  }

  @Test
  void unregisteredEmitterOfAnOldLogDoesNotBlockNewWindows() {
    SealAggregator withoutRoster = new SealAggregator(15 * SECOND);
    withoutRoster.addReceipt(createReceipt(0));
    withoutRoster.confirmRoster(720 * SECOND);

    assertThat(withoutRoster.snapshotCoverage(150 * SECOND, 720 * SECOND).get().defects())
        .isNotEmpty();
    assertThat(withoutRoster.snapshotCoverage(700 * SECOND, 720 * SECOND).get().defects())
        .isEmpty();
  }

  @Test
  void missingBatchHoldsItsPatternsOpenUntilTheDeadline() {
    addBatches(0, 3);
    addBatches(5, 29);
    assertThat(judgeSecond(104, PATTERN_ID, 110).state()).isEqualTo(State.OPEN);
    assertThat(judgeSecond(104, OTHER_PATTERN_ID, 110).state()).isEqualTo(State.COMPLETE);
    assertThat(judgeSecond(108, PATTERN_ID, 110).state()).isEqualTo(State.COMPLETE);
    assertEvidence(judgeSecond(104, PATTERN_ID, 130), Cause.MISSING_BATCH, 4, 4);
  }

  @Test
  void lateBatchLeavesItsWindowIncompleteUnlessACopyArrivedInTime() {
    addBatches(0, 3);
    addBatches(5, 29);
    seals.addReceipt(new BatchReceipt(createReceipt(4).header(), 125 * SECOND, Set.of(PATTERN_ID)));
    assertEvidence(judgeSecond(104, PATTERN_ID, 130), Cause.LATE_BATCH, 4, 4);
    addBatches(4, 4);
    assertThat(judgeSecond(104, PATTERN_ID, 130).state()).isEqualTo(State.COMPLETE);
  }

  @Test
  void missingPartOfASplitBatchAffectsTheTimeAfterItsSeal() {
    addBatches(0, 3);
    seals.addReceipt(createReceipt(6, new Seal(104 * SECOND, List.of(), false), List.of()));
    addBatches(7, 29);
    assertEvidence(judgeSecond(106, PATTERN_ID, 130), Cause.MISSING_BATCH, 4, 5);
  }

  @Test
  void gapAffectsOnlyItsPatterns() {
    Gap gap =
        new Gap(
            Gap.Cause.BUFFER_FULL,
            104 * SECOND,
            104 * SECOND + 10,
            5,
            Set.of(OTHER_PATTERN_ID),
            false);
    seals.addReceipt(createReceipt(4, new Seal(105 * SECOND, List.of(), false), List.of(gap)));
    addBatches(0, 9);
    assertEvidence(judgeSecond(104, OTHER_PATTERN_ID, 110), Cause.GAP, 4, 4);
    assertThat(judgeSecond(104, PATTERN_ID, 110).state()).isEqualTo(State.COMPLETE);
  }

  @Test
  void gapThatMayOmitCallsIsNotMergedIntoOneThatKeepsThem() {
    for (int sequence = 4; sequence < 6; sequence++) {
      long micros = (100 + sequence) * SECOND;
      Gap gap =
          new Gap(Gap.Cause.SAMPLED_OUT, micros, micros + SECOND, 1, Set.of(), true, sequence == 4);
      seals.addReceipt(
          createReceipt(sequence, new Seal(micros + SECOND, List.of(), false), List.of(gap)));
    }
    addBatches(0, 9);
    seals.confirmRoster(110 * SECOND);

    assertThat(seals.snapshotCoverage(100 * SECOND, 110 * SECOND).get().defects())
        .filteredOn(defect -> defect.evidence().cause() == Cause.GAP)
        .extracting(defect -> defect.keepsCalls())
        .containsExactly(true, false);
  }

  @Test
  void gapWithUnknownPatternsAffectsThoseOfItsService() {
    Gap gap = new Gap(Gap.Cause.HOOK_FAILURE, 104 * SECOND, 104 * SECOND + 10, 0, Set.of(), true);
    seals.addReceipt(createReceipt(4, new Seal(105 * SECOND, List.of(), false), List.of(gap)));
    addBatches(0, 9);
    assertEvidence(judgeSecond(104, PATTERN_ID, 110), Cause.GAP, 4, 4);
    assertThat(judgeSecond(104, OTHER_PATTERN_ID, 110).state()).isEqualTo(State.COMPLETE);
  }

  @Test
  void evidenceNamesAMissingBatchBeforeManyGaps() {
    addBatches(0, 3);
    addBatches(5, 29);
    addEmittersWithGaps(20);

    assertThat(getView(110).judgeWindows(104 * SECOND, 104 * SECOND, defect -> true).state())
        .isEqualTo(State.OPEN);
    assertThat(
            getView(130).judgeWindows(104 * SECOND, 104 * SECOND, defect -> true).missingEvidence())
        .first()
        .returns(Cause.MISSING_BATCH, MissingEvidence::cause);
  }

  @Test
  void compactionKeepsTheAffectedPatternsAndEmitters() {
    addBatches(0, 29);
    addEmittersWithGaps(1000);

    assertThat(getView(130).coverage().defects())
        .singleElement()
        .matches(defect -> defect.affectsEmitter(1500) && !defect.affectsEmitter(EMITTER_ID));
    assertThat(judgeSecond(104, 1500, 130).state()).isEqualTo(State.INCOMPLETE);
    assertThat(judgeSecond(104, PATTERN_ID, 130).state()).isEqualTo(State.COMPLETE);
  }

  @Test
  void inFlightAccessHoldsOnlyItsKeyOpen() {
    seals.addReceipt(
        createReceipt(
            9,
            new Seal(110 * SECOND, List.of(new Seal.InFlightAccess(KEY_HASH, 104 * SECOND)), false),
            List.of()));
    addBatches(0, 8);
    assertThat(judgeSecond(105, PATTERN_ID, 110).state()).isEqualTo(State.OPEN);
    assertThat(
            getView(110)
                .judgeWindows(
                    105 * SECOND,
                    105 * SECOND,
                    defect -> defect.affectsResource(PATTERN_ID, KEY_HASH + 1))
                .state())
        .isEqualTo(State.COMPLETE);
    addBatches(10, 10);
    assertThat(judgeSecond(105, PATTERN_ID, 111).state()).isEqualTo(State.COMPLETE);
  }

  @Test
  void accessThatTimelySealsListIsNotLate() {
    addBatchesInFlight(30, new Seal.InFlightAccess(KEY_HASH, 104 * SECOND));
    assertEvidence(judgeSecond(104, PATTERN_ID, 131), Cause.UNSEALED, 31, -1);
    addBatches(31, 31);
    assertThat(judgeSecond(104, PATTERN_ID, 132).state()).isEqualTo(State.COMPLETE);
  }

  @Test
  void listedAccessIsLateIfItsBatchIsDelayed() {
    addBatchesInFlight(30, new Seal.InFlightAccess(KEY_HASH, 104 * SECOND));
    seals.addReceipt(new BatchReceipt(createReceipt(31).header(), 148 * SECOND, Set.of()));
    assertEvidence(judgeSecond(104, PATTERN_ID, 148), Cause.LATE_BATCH, 31, 31);
  }

  @Test
  void accessPastTheInFlightLimitMakesOnlyItsOwnKeyLate() {
    addBatchesInFlight(
        78,
        new Seal.InFlightAccess(KEY_HASH, 104 * SECOND),
        new Seal.InFlightAccess(KEY_HASH + 1, 140 * SECOND));
    addBatches(79, 79);
    assertEvidence(judgeSecond(104, PATTERN_ID, 180), Cause.LATE_BATCH, 79, 79);
    assertThat(getView(180).coverage().defects())
        .noneMatch(defect -> defect.ids().contains(KEY_HASH + 1));
  }

  @Test
  void listedAccessStaysIncompleteIfTheNextBatchIsMissing() {
    addBatchesInFlight(30, new Seal.InFlightAccess(KEY_HASH, 104 * SECOND));
    addBatches(32, 40);
    assertEvidence(judgeSecond(104, PATTERN_ID, 141), Cause.MISSING_BATCH, 31, 31);
  }

  @Test
  void listedAccessIsNotLateAtTheInFlightLimit() {
    addBatchesInFlight(77, new Seal.InFlightAccess(KEY_HASH, 104 * SECOND));
    addBatches(78, 78);
    assertThat(judgeSecond(104, PATTERN_ID, 179).state()).isEqualTo(State.COMPLETE);
  }

  /** Batches 4 through 30 list the access, and batch 31 holds its event. */
  @Test
  void anyLateOrMissingBatchOfAListedAccessMakesItsWindowIncomplete() {
    List<Seal.InFlightAccess> listed = List.of(new Seal.InFlightAccess(KEY_HASH, 104 * SECOND));
    for (Cause cause : List.of(Cause.LATE_BATCH, Cause.MISSING_BATCH)) {
      for (long faultySequence = 4; faultySequence <= 31; faultySequence++) {
        SealAggregator aggregator = createAggregator();
        for (long sequence = 0; sequence <= 60; sequence++) {
          Seal seal =
              new Seal(
                  (101 + sequence) * SECOND,
                  sequence >= 4 && sequence <= 30 ? listed : List.of(),
                  false);
          BatchReceipt receipt = createReceipt(sequence, seal, List.of());
          if (sequence != faultySequence) {
            aggregator.addReceipt(receipt);
          } else if (cause == Cause.LATE_BATCH) {
            aggregator.addReceipt(
                new BatchReceipt(receipt.header(), seal.throughMicros() + 15 * SECOND, Set.of()));
          }
        }
        assertEvidence(
            new WindowView(aggregator.snapshotCoverage(0, 161 * SECOND).get(), 146 * SECOND)
                .judgeWindows(
                    104 * SECOND,
                    104 * SECOND,
                    defect -> defect.affectsResource(PATTERN_ID, KEY_HASH)),
            cause,
            faultySequence,
            faultySequence);
      }
    }
  }

  private void addBatchesInFlight(long lastSequence, Seal.InFlightAccess... accesses) {
    for (long sequence = 0; sequence <= lastSequence; sequence++) {
      long throughMicros = (101 + sequence) * SECOND;
      List<Seal.InFlightAccess> started =
          List.of(accesses).stream()
              .filter(access -> access.startMicros() < throughMicros)
              .toList();
      seals.addReceipt(createReceipt(sequence, new Seal(throughMicros, started, false), List.of()));
    }
  }

  @Test
  void silenceOfAServiceWithoutKnownPatternsAffectsAll() {
    assertEvidence(judgeSecond(104, OTHER_PATTERN_ID, 130), Cause.UNSEALED, 0, -1);
  }

  @Test
  void killedEmitterAffectsOnlyTheTimeBeforeItsRetirement() {
    addBatches(0, 3);
    assertEvidence(judgeSecond(108, PATTERN_ID, 130), Cause.UNSEALED, 4, -1);
    seals.setRoster(
        List.of(
            new RosterEntry(
                REGISTRATION,
                new Retirement(EMITTER_ID, Retirement.Cause.PROBE_REFUSED, 106 * SECOND))),
        List.of());
    assertEvidence(judgeSecond(105, PATTERN_ID, 130), Cause.UNSEALED, 4, -1);
    assertThat(judgeSecond(108, PATTERN_ID, 130).state()).isEqualTo(State.COMPLETE);
  }

  @Test
  void lastSealCoversAllLaterTime() {
    seals.addReceipt(createReceipt(0, new Seal(101 * SECOND, List.of(), true), List.of()));
    assertThat(judgeSecond(108, PATTERN_ID, 110).state()).isEqualTo(State.COMPLETE);
    assertThat(seals.listChangedEntries())
        .map(RosterEntry::retirement)
        .containsExactly(new Retirement(EMITTER_ID, Retirement.Cause.SHUTDOWN, 101 * SECOND));
  }

  @Test
  void countsAMissingAcknowledgedBatchAsPending() {
    addBatches(0, 3);
    addBatches(5, 9);
    EmitterProgress progress = seals.listProgress().get(0);
    assertThat(progress.ledger().acknowledged() + progress.ledger().buffered()).isEqualTo(100);
    assertThat(progress.analyzedEvents()).isEqualTo(90);
    addBatches(4, 4);
    assertThat(seals.listProgress().get(0).analyzedEvents()).isEqualTo(100);
  }

  @Test
  void batchThatAKilledEmitterNeverDeliveredStaysPending() {
    addBatches(0, 3);
    addBatches(5, 9);
    seals.setRoster(
        List.of(
            new RosterEntry(
                REGISTRATION,
                new Retirement(EMITTER_ID, Retirement.Cause.PROBE_REFUSED, 111 * SECOND))),
        List.of());

    seals.evictBefore(500 * SECOND);

    assertThat(seals.listProgress().get(0).analyzedEvents()).isEqualTo(90);
  }

  @Test
  void newOwnerOfAFinishedEmitterDoesNotLowerItsLedger() {
    BatchReceipt last = createReceipt(4, new Seal(105 * SECOND, List.of(), true), List.of());
    addBatches(0, 3);
    seals.addReceipt(last);
    EmitterProgress complete = seals.listProgress().get(0);

    SealAggregator newOwner = createAggregator();
    newOwner.addReceipt(last);

    assertThat(complete.mergeWith(newOwner.listProgress().get(0))).isEqualTo(complete);
  }

  @Property(tries = 200)
  void coverageIgnoresOrderAndDuplicates(@ForAll long seed) {
    Random random = new Random(seed);
    List<BatchReceipt> receipts = new ArrayList<>();
    for (int count = 0; count < 60; count++) {
      BatchReceipt receipt = createReceipt(random.nextInt(30));
      receipts.add(
          new BatchReceipt(
              receipt.header(),
              receipt.receivedMicros() + random.nextLong(25 * SECOND),
              receipt.patternIds()));
    }
    SealAggregator shuffled = createAggregator();
    receipts.forEach(shuffled::addReceipt);
    SealAggregator ordered = createAggregator();
    Map<Long, BatchReceipt> earliest = new TreeMap<>();
    receipts.stream()
        .sorted(Comparator.comparingLong(BatchReceipt::receivedMicros))
        .forEach(receipt -> earliest.putIfAbsent(receipt.getSequence(), receipt));
    earliest.values().forEach(ordered::addReceipt);
    assertThat(shuffled.snapshotCoverage(0, 200 * SECOND).get())
        .isEqualTo(ordered.snapshotCoverage(0, 200 * SECOND).get());
  }

  private static SealAggregator createAggregator() {
    SealAggregator aggregator = new SealAggregator(15 * SECOND);
    aggregator.setRoster(List.of(new RosterEntry(REGISTRATION, null)), List.of());
    aggregator.confirmRoster(1000 * SECOND);
    return aggregator;
  }

  /**
   * Adds emitters with ids from 1000, each with a gap in second 104 for the pattern with its id.
   */
  private void addEmittersWithGaps(int emitterCount) {
    for (long id = 1000; id < 1000 + emitterCount; id++) {
      Gap gap =
          new Gap(Gap.Cause.BUFFER_FULL, 104 * SECOND, 104 * SECOND + id, 1, Set.of(id), false);
      BatchHeader header =
          new BatchHeader(
              new BatchId(id, 0),
              0,
              0,
              105 * SECOND,
              new Seal(105 * SECOND, List.of(), true),
              List.of(gap),
              new EmitterLedger(1, 0, 0, 0, 1, 0),
              List.of());
      seals.addReceipt(new BatchReceipt(header, 105 * SECOND, Set.of()));
    }
  }

  private void addBatches(long firstSequence, long lastSequence) {
    LongStream.rangeClosed(firstSequence, lastSequence)
        .forEach(sequence -> seals.addReceipt(createReceipt(sequence)));
  }

  private static BatchReceipt createReceipt(long sequence) {
    return createReceipt(
        sequence, new Seal((101 + sequence) * SECOND, List.of(), false), List.of());
  }

  private static BatchReceipt createReceipt(long sequence, Seal seal, List<Gap> gaps) {
    EmitterLedger ledger = new EmitterLedger(10 * sequence + 10, 10 * sequence, 10, 0, 0, 0);
    return new BatchReceipt(
        new BatchHeader(
            new BatchId(EMITTER_ID, sequence),
            10,
            10 * sequence,
            (101 + sequence) * SECOND,
            seal,
            gaps,
            ledger,
            List.of()),
        seal.throughMicros(),
        Set.of(PATTERN_ID));
  }

  private WindowView getView(long processedSecond) {
    return new WindowView(
        seals.snapshotCoverage(0, processedSecond * SECOND).get(), (processedSecond - 15) * SECOND);
  }

  private Completeness judgeSecond(long second, long patternId, long processedSecond) {
    return getView(processedSecond)
        .judgeWindows(
            second * SECOND,
            second * SECOND,
            defect -> defect.affectsResource(patternId, KEY_HASH));
  }

  private static void assertEvidence(
      Completeness completeness, Cause cause, long firstSequence, long lastSequence) {
    assertThat(completeness.state()).isEqualTo(State.INCOMPLETE);
    assertThat(completeness.missingEvidence())
        .usingRecursiveFieldByFieldElementComparatorIgnoringFields("detail")
        .containsExactly(new MissingEvidence(cause, EMITTER_ID, firstSequence, lastSequence, ""));
  }
}
