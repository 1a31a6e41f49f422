package io.raceproof.analysis.shard;

import static io.raceproof.analysis.shard.AccessHistory.READ_SITE;
import static io.raceproof.analysis.shard.AccessHistory.WRITE_SITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.analysis.shard.AccessHistory.Request;
import io.raceproof.protocol.batch.AccessRecord;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.ValueSummary;
import io.raceproof.protocol.witness.Anomaly;
import io.raceproof.protocol.witness.Signature;
import io.raceproof.protocol.witness.Witness;
import io.raceproof.testsupport.KnownBug;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Accesses reach the shard behind its watermark. */
class ArrivalOrderTest {
  private static final long KEY = 100;
  private static final long MAX_DELAY_MILLIS = AccessHistory.LATENESS_MICROS / 1000 - 500;

  /** An access in flight can be this late in a complete window. */
  private static final long MAX_IN_FLIGHT_DELAY_MILLIS = 76_000;

  private static final List<List<AccessType>> ENDPOINTS =
      List.of(
          List.of(AccessType.INCREMENT),
          List.of(AccessType.READ),
          List.of(AccessType.WRITE),
          List.of(AccessType.APPEND),
          List.of(AccessType.READ, AccessType.WRITE),
          List.of(AccessType.READ, AccessType.INCREMENT),
          List.of(AccessType.INCREMENT, AccessType.READ, AccessType.INCREMENT),
          List.of(AccessType.READ, AccessType.APPEND),
          List.of(AccessType.DELETE, AccessType.READ));

  private final AccessHistory history = new AccessHistory(256 << 20);

  /**
   * Returns the seeds below the system property {@code pruning.seedCount}, and two in which only
   * the last of a request's three accesses is late.
   */
  static LongStream listSeeds() {
    return LongStream.concat(
        LongStream.of(77, 353), LongStream.range(0, Long.getLong("pruning.seedCount", 40)));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void anyArrivalOrderKeepsEveryClassOfTheReference(long seed) {
    assertKeepsEveryClass(seed, MAX_DELAY_MILLIS);
  }

  @Test
  @KnownBug("small-heap")
  void lateAccessMeetsItsPartnerInAHeapThatCannotHoldTheRetention() {
    AccessHistory small = new AccessHistory(4 << 20);
    Request slow = small.startRequest(KEY, 0);
    slow.addRead(10, 10);
    slow.addWrite(50, 9);
    Request fast = small.startRequest(KEY, 0);
    fast.addRead(11, 10);
    fast.addWrite(40, 9);
    for (long millis = 100; millis < 70_000; millis++) {
      small.startRequest(KEY + millis, millis).addWrite(millis, 1);
    }

    small.runShardWithDelays(access -> access.position().traceId() == slow.traceId ? 70_000 : 0);

    assertThat(small.witnesses).anyMatch(witness -> witness.keyHash() == KEY);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void accessesInFlightPastTheLatenessKeepEveryClassOfTheReference(long seed) {
    assertKeepsEveryClass(seed, MAX_IN_FLIGHT_DELAY_MILLIS);
  }

  @Test
  void keyThatIsTooHotToReorderMakesItsPatternIncomplete() {
    Request slowPage = history.startRequest(KEY, 0);
    slowPage.addRead(40, 5);
    Request late = history.startRequest(KEY, 5000);
    late.addRead(5001, 5);
    for (long count = 0; count < LateKeys.MAX_ENTRY_COUNT; count++) {
      history.startRequest(KEY, count / 8).addIncrement(count / 8, 5, 6);
    }
    Map<Long, Long> delays = Map.of(slowPage.traceId, 2000L, late.traceId, 45_000L);

    history.runShardWithDelays(access -> delays.getOrDefault(access.position().traceId(), 0L));

    assertThat(history.witnesses)
        .flatMap(Witness::missingEvidence)
        .contains(PruningLimit.LATENESS.toEvidence());
  }

  @Test
  void busyKeyLeavesTheOrderedPassAfterItsLastLateAccess() {
    Request late = history.startRequest(KEY, 5000);
    late.addIncrement(5001, 5, 6);
    addPairsOfCheckedIncrements();

    history.runShardWithDelays(access -> access.position().traceId() == late.traceId ? 5000 : 0);

    // The ordered pass has the first 95 s or so of the 190 s.
    assertThat(history.shard.takePairedAccessCount()).isBetween(7600L + 3200, 7600L + 4000);
    assertThat(history.witnesses)
        .filteredOn(witness -> witness.endMicros() > AccessHistory.toMicros(20_000))
        .extracting(Witness::signature)
        .containsOnly(Signature.of(7, WRITE_SITE, WRITE_SITE));
  }

  @ParameterizedTest
  @ValueSource(longs = {5000, 50_000})
  void keyReturnsToTheOrderedPassWithItsNextLateAccess(long delayMillis) {
    Request late = history.startRequest(KEY, 5000);
    late.addIncrement(5001, 5, 6);
    addPairsOfCheckedIncrements();
    Request writeBack = history.startRequest(KEY, 120_000);
    writeBack.addRead(120_001, 5);
    writeBack.addAccess(
        99, AccessType.WRITE, 120_150, ValueSummary.UNKNOWN, ValueSummary.ofNumber(9));

    history.runShardWithDelays(
        access ->
            access.position().traceId() == late.traceId
                ? 5000
                : access.position().traceId() == writeBack.traceId && access.type().isRead()
                    ? delayMillis
                    : 0);

    assertThat(history.witnesses)
        .anyMatch(
            witness ->
                witness.anomaly() == Anomaly.OVERWRITTEN_READ
                    && witness.second().traceId() == writeBack.traceId);
    assertThat(history.shard.takePairedAccessCount()).isGreaterThan(7600L + 5000);
  }

  @Test
  void counterStaysOutOfTheOrderedPass() {
    addSingleIncrements();

    history.runShardWithDelays(access -> access.position().traceId() % 10 == 0 ? 5000 : 0);

    assertThat(history.shard.takePairedAccessCount()).isEqualTo(600);
  }

  @ParameterizedTest
  @EnumSource(names = {"READ", "INCREMENT"})
  void lateCheckBringsACounterIntoTheOrderedPass(AccessType checkType) {
    addSingleIncrements();
    Request checker = history.startRequest(KEY, 30_010);
    checker.addAccess(99, checkType, 30_020, ValueSummary.ofNumber(5), ValueSummary.ofNumber(5));
    checker.addIncrement(30_150, 6, 5);

    history.runShardWithDelays(
        access -> access.site().siteId() == 99 || access.position().traceId() % 10 == 0 ? 5000 : 0);

    assertThat(history.witnesses)
        .anyMatch(
            witness ->
                witness.anomaly() == Anomaly.SHARED_CHECK
                    && witness.second().traceId() == checker.traceId);
    assertThat(history.shard.takePairedAccessCount()).isGreaterThan(600 + 300);
  }

  /** Adds 600 accesses in 60 s. */
  private void addSingleIncrements() {
    for (long millis = 0; millis < 60_000; millis += 100) {
      history.startRequest(KEY, millis).addIncrement(millis + 10, 5, 6);
    }
  }

  /** Adds 7,600 accesses in 190 s. */
  private void addPairsOfCheckedIncrements() {
    for (long millis = 0; millis < 190_000; millis += 100) {
      for (long offset = 0; offset < 2; offset++) {
        Request request = history.startRequest(KEY, millis);
        request.addRead(millis + 10 + offset, 5);
        request.addIncrement(millis + 90 + offset, 5, 5);
      }
    }
  }

  @Test
  void lateWriteMeetsChecksThatTheOrderedPassHasRemoved() {
    Request slow = history.startRequest(KEY, 0);
    slow.addRead(1, 1);
    history.startRequest(KEY, 100).addRead(101, 1);
    history.startRequest(KEY, 300).addIncrement(301, 1, 0);
    Request late = history.startRequest(KEY, 40_000);
    late.addIncrement(40_001, 0, -1);
    Request slowPage = history.startRequest(KEY + 1, 0);
    slowPage.addRead(1, 1);
    for (long millis = 2; millis < 3000; millis++) {
      history.startRequest(KEY + 1, millis).addRead(millis, 1);
    }
    Map<Long, Long> delays =
        Map.of(slow.traceId, 2500L, slowPage.traceId, 2500L, late.traceId, 55_000L);

    history.runShardWithDelays(access -> delays.getOrDefault(access.position().traceId(), 0L));

    assertThat(history.witnesses)
        .anyMatch(witness -> witness.relatedTraceIds().contains(slow.traceId));
  }

  private void assertKeepsEveryClass(long seed, long maxDelayMillis) {
    generateRequests(history, new SplittableRandom(seed));
    AllPairsReference reference = new AllPairsReference(history.accesses);
    AccessHistory timely = new AccessHistory(256 << 20);
    timely.accesses.addAll(history.accesses);
    timely.runShardWithDelays(access -> 0);

    history.runShardWithDelays(generateDelays(new SplittableRandom(~seed), maxDelayMillis));

    assertThat(reference.getClasses(timely.countedWitnesses)).isEqualTo(reference.classes);
    assertThat(reference.getClasses(history.witnesses)).isNotEmpty().containsAll(reference.classes);
    assertThat(
            reference.getClasses(
                history.witnesses.stream()
                    .filter(witness -> witness.anomaly() == Anomaly.OVERWRITTEN_READ)
                    .toList()))
        .containsAll(reference.overwrites);
    assertThat(listClassKeys(history.witnesses)).containsAll(listClassKeys(timely.witnesses));
    assertThat(history.witnesses)
        .allMatch(reference::isConflicting)
        .allMatch(witness -> witness.missingEvidence().isEmpty());
  }

  /** The generated requests never repeat a site. */
  @ParameterizedTest
  @CsvSource({
    "10, 15, 15, 20, false",
    "absent, 5, 5, 10, false",
    "10, 15, 15, 10, true",
    "10, 15, 15, 21, true",
    "absent, 5, 5, 11, true",
    "unknown, 5, 5, 10, true",
    "0, 5, unknown, 5, true",
    "unknown, 5, unknown, 5, true",
    "unknown, unknown, 5, 11, false"
  })
  void twoIncrementsAtOneSiteHaveTheClassesOfTheReference(
      String firstBefore,
      String firstAfter,
      String secondBefore,
      String secondAfter,
      boolean expectsClass) {
    for (long offset = 0; offset < 2; offset++) {
      Request request = history.startRequest(KEY, 0);
      request.addAccess(
          WRITE_SITE,
          AccessType.INCREMENT,
          10 + offset,
          parseValue(firstBefore),
          parseValue(firstAfter));
      request.addAccess(
          WRITE_SITE,
          AccessType.INCREMENT,
          50 + offset,
          parseValue(secondBefore),
          parseValue(secondAfter));
    }
    AllPairsReference reference = new AllPairsReference(history.accesses);

    assertThat(reference.classes).hasSize(expectsClass ? 1 : 0);
    assertThat(reference.getClasses(history.runShard())).isEqualTo(reference.classes);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1500, 5000, 20_000, 90_000})
  void oversellIsFoundAndCountedOnceWhenItsChecksArriveAfterItsDecrements(long delayMillis) {
    for (long offset = 0; offset < 2; offset++) {
      Request buyer = history.startRequest(KEY, 0);
      buyer.addRead(10 + offset, 1);
      buyer.addIncrement(50 + offset, 1 - offset, -offset);
    }

    history.runShardWithDelays(access -> access.type() == AccessType.READ ? delayMillis : 0);

    assertThat(history.witnesses)
        .anyMatch(
            witness ->
                witness.anomaly() == Anomaly.SHARED_CHECK
                    && witness.signature().equals(Signature.of(7, WRITE_SITE, WRITE_SITE)));
    assertThat(history.occurrenceCount).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 500, 2500, 20_000})
  void lostUpdateOnAHotKeyIsFoundWhenItArrivesLate(long delayMillis) {
    Request writeBack = history.startRequest(KEY, 3000);
    writeBack.addRead(3001, 3001);
    writeBack.addAccess(
        3, AccessType.WRITE, 3200, ValueSummary.UNKNOWN, ValueSummary.ofNumber(3002));
    for (long millis = 30; millis < 30_000; millis++) {
      long before = millis <= 3200 ? millis : millis - 199;
      history.startRequest(KEY, millis - 30).addIncrement(millis, before, before + 1);
    }
    // Each of these scans prunes the increments behind it.
    for (long millis = 1000; millis < 30_000; millis += 100) {
      history
          .startRequest(KEY, millis - 500)
          .addAccess(4, AccessType.READ, millis, ValueSummary.UNKNOWN, ValueSummary.UNKNOWN);
    }

    history.runShardWithDelays(
        access -> access.position().traceId() == writeBack.traceId ? delayMillis : 0);

    assertThat(history.witnesses)
        .filteredOn(witness -> witness.second().traceId() == writeBack.traceId)
        .anyMatch(witness -> witness.anomaly() == Anomaly.OVERWRITTEN_READ)
        .allMatch(witness -> witness.missingEvidence().isEmpty());
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 2500, 20_000})
  void workflowNamesACheckThatArrivesAfterBothWrites(long delayMillis) {
    Request slow = history.startRequest(KEY, 0);
    Request fast = history.startRequest(KEY, 100);
    slow.addRead(1, 1);
    fast.addRead(101, 1);
    history.startRequest(KEY, 300).addIncrement(301, 1, 0);
    history.startRequest(KEY, 400).addIncrement(401, 0, -1);

    history.runShardWithDelays(
        access -> access.position().traceId() == slow.traceId ? delayMillis : 0);

    assertThat(history.witnesses)
        .singleElement()
        .satisfies(
            witness -> assertThat(witness.relatedTraceIds()).contains(slow.traceId, fast.traceId));
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 5000})
  void raceIsPublishedAndCountedOnceWhenAnotherAccessIsLate(long delayMillis) {
    Request page = history.startRequest(KEY, 0);
    page.addAccess(READ_SITE + 10, AccessType.READ, 1, ValueSummary.UNKNOWN, ValueSummary.UNKNOWN);
    for (long offset = 0; offset < 2; offset++) {
      Request request = history.startRequest(KEY, 100);
      request.addRead(110 + offset, 10);
      request.addWrite(120 + offset, 9);
    }

    history.runShardWithDelays(
        access -> access.position().traceId() == page.traceId ? delayMillis : 0);

    assertThat(history.witnesses).hasSize(1);
    assertThat(history.occurrenceCount).isEqualTo(1);
  }

  @Test
  void keyThatIsOnlyReadCostsNoCopyWhenItsReadsAreLate() {
    AccessHistory small = new AccessHistory(4 << 20);
    for (long millis = 0; millis < 30_000; millis++) {
      small.startRequest(KEY, millis).addRead(millis, 1);
    }

    small.runShardWithDelays(access -> access.position().traceId() % 20 == 0 ? 5000 : 0);

    assertThat(small.shard.getEvictedThroughMicros()).isZero();
  }

  /** Such a witness lies in incomplete windows, but without it there would be no finding. */
  @ParameterizedTest
  @EnumSource(names = {"WRITE", "INCREMENT"})
  void racePastTheLatenessIsFoundOnAKeyOfTheOrderedPass(AccessType type) {
    Request slowPage = history.startRequest(KEY, 0);
    slowPage.addAccess(4, AccessType.READ, 40, ValueSummary.UNKNOWN, ValueSummary.UNKNOWN);
    Request late = history.startRequest(KEY, 5000);
    late.addAccess(READ_SITE, AccessType.READ, 5001, ValueSummary.UNKNOWN, ValueSummary.UNKNOWN);
    late.addAccess(3, type, 5200, ValueSummary.UNKNOWN, ValueSummary.ABSENT);
    for (long millis = 30; millis < 60_000; millis += 10) {
      history.startRequest(KEY, millis - 5).addIncrement(millis, 5, 6);
      history
          .startRequest(KEY, millis - 30)
          .addAccess(4, AccessType.READ, millis + 1, ValueSummary.UNKNOWN, ValueSummary.UNKNOWN);
    }

    history.runShardWithDelays(
        access -> {
          long traceId = access.position().traceId();
          if (traceId == late.traceId && access.type() != AccessType.INCREMENT) {
            return 45_000;
          }
          return traceId == slowPage.traceId ? 2000 : 0;
        });

    assertThat(history.witnesses)
        .anyMatch(
            witness ->
                witness.anomaly() != Anomaly.NONE
                    && witness.signature().equals(Signature.of(7, WRITE_SITE, 3)));
  }

  private static ValueSummary parseValue(String text) {
    return switch (text) {
      case "unknown" -> ValueSummary.UNKNOWN;
      case "absent" -> ValueSummary.ABSENT;
      default -> ValueSummary.ofNumber(Long.parseLong(text));
    };
  }

  private static Set<List<Object>> listClassKeys(List<Witness> witnesses) {
    return witnesses.stream()
        .map(witness -> List.<Object>of(witness.signature(), witness.classId(), witness.anomaly()))
        .collect(Collectors.toSet());
  }

  /** Delays single accesses, whole requests, or all accesses of some sites. */
  private static ToLongFunction<AccessRecord> generateDelays(
      SplittableRandom random, long limitMillis) {
    ToLongFunction<AccessRecord> getGroupId =
        List.<ToLongFunction<AccessRecord>>of(
                access -> access.position().endMicros(),
                access -> access.position().traceId(),
                access -> access.site().siteId())
            .get(random.nextInt(3));
    int latePercent = random.nextInt(1, 101);
    long maxDelayMillis = random.nextBoolean() ? 1500 : limitMillis;
    Map<Long, Long> delays = new HashMap<>();
    return access ->
        delays.computeIfAbsent(
            getGroupId.applyAsLong(access),
            unused -> random.nextInt(100) < latePercent ? random.nextLong(maxDelayMillis) : 0);
  }

  /** Key 0 is hot: it takes half of 300 mixed requests, and 600 increments. */
  private static void generateRequests(AccessHistory history, SplittableRandom random) {
    BitSet usedMillis = new BitSet();
    int durationMillis = random.nextInt(3000, 30_000);
    for (int count = 0; count < 900; count++) {
      boolean mixed = count < 300;
      int startMillis = random.nextInt(durationMillis);
      Request root =
          history.startRequest(mixed && random.nextBoolean() ? random.nextInt(40) : 0, startMillis);
      for (int branchCount = random.nextInt(8) == 0 ? 2 : 1; branchCount > 0; branchCount--) {
        Request branch = root.forkBranch();
        branch.detached = mixed && random.nextInt(16) == 0;
        int endpoint = mixed ? random.nextInt(ENDPOINTS.size()) : 0;
        int millis = startMillis;
        for (int step = 0; step < ENDPOINTS.get(endpoint).size(); step++) {
          if (step == 0 || random.nextInt(4) == 0) {
            branch.fieldHash = random.nextInt(3);
          }
          millis = usedMillis.nextClearBit(millis + random.nextInt(1, 100));
          usedMillis.set(millis);
          branch.addAccess(
              endpoint * 10L + step,
              ENDPOINTS.get(endpoint).get(step),
              millis,
              ValueSummary.UNKNOWN,
              ValueSummary.ABSENT);
        }
      }
    }
  }
}
