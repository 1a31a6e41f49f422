package io.raceproof.analysis.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.ValueSummary;
import io.raceproof.protocol.witness.SampleGroups;
import io.raceproof.protocol.witness.Signature;
import io.raceproof.protocol.witness.Witness;
import io.raceproof.testsupport.KnownBug;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each pair of many callers races once in the same code, on a key of its own. */
class SharedCodeTest {
  private static final int CALLER_COUNT = 20;
  private static final int PAIR_COUNT = CALLER_COUNT * (CALLER_COUNT - 1) / 2;

  private final AccessHistory history = new AccessHistory(64 << 20);
  private long raceCount;

  @Test
  void cacheFillsOfManyCallersGiveAboutOneClassPerCaller() {
    addAllPairs(ValueSummary.ABSENT, 5, 5);

    assertThat(
            history.runShard().stream()
                .map(witness -> List.of(witness.signature(), witness.classId()))
                .distinct())
        .hasSizeBetween(CALLER_COUNT, SharedCode.MAX_SIGNATURE_COUNT + 2 * CALLER_COUNT);
    assertThat(history.occurrenceCount).isEqualTo(PAIR_COUNT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void rareCallerGetsAClassOfItsOwn(boolean writesFirst) {
    addAllPairs(ValueSummary.ABSENT, 5, 5);
    addAllPairs(ValueSummary.ABSENT, 5, 5);
    addRace(writesFirst ? 100 : 3, writesFirst ? 3 : 100, ValueSummary.ABSENT, 5, 5);

    List<Witness> witnesses = history.runShard();

    Witness rare =
        witnesses.stream()
            .filter(witness -> witness.keyHash() == raceCount)
            .findFirst()
            .orElseThrow();
    assertThat(witnesses)
        .filteredOn(witness -> witness.classId() == rare.classId())
        .containsOnly(rare);
  }

  @Test
  void firstConflictsOfCodeWithManyCallersShareOneSignature() {
    for (int caller = 1; caller <= CALLER_COUNT; caller++) {
      AccessHistory.Request request = history.startRequest(-caller, 0);
      request.endpointId = caller;
      request.addRead(1, 5);
    }
    addRace(1, 2, ValueSummary.ABSENT, 5, 5);
    addRace(3, 4, ValueSummary.ABSENT, 5, 5);

    assertThat(history.runShard())
        .hasSize(2)
        .extracting(Witness::signature)
        .containsOnly(Signature.of(7, AccessHistory.WRITE_SITE, AccessHistory.WRITE_SITE));
  }

  @Test
  void lostUpdatesKeepASignatureForEachPairOfCallers() {
    addAllPairs(ValueSummary.ofNumber(5), 4, 4);

    assertThat(history.runShard().stream().map(Witness::signature).distinct()).hasSize(PAIR_COUNT);
  }

  @Test
  void fillsWithDifferentValuesKeepASignatureForEachPairOfCallers() {
    addAllPairs(ValueSummary.ABSENT, 4, 5);

    assertThat(history.runShard().stream().map(Witness::signature).distinct()).hasSize(PAIR_COUNT);
  }

  @Test
  void equalFillsShareSampleGroupsOnlyWithTheSameCaller() {
    addRace(1, 2, ValueSummary.ABSENT, 5, 5);
    addRace(1, 3, ValueSummary.ABSENT, 5, 5);

    assertThat(listGroupIds(SampleGroups::codeGroupIds)).hasSize(3);
  }

  @Test
  void blindWritesOfAllCallersShareOneCodeGroup() {
    for (int caller = 1; caller <= 3; caller++) {
      for (int side = 0; side < 2; side++) {
        AccessHistory.Request request = history.startRequest(caller, 100L * caller);
        request.endpointId = (long) caller + side;
        request.addWrite(100L * caller + 10 + 10L * side, side);
      }
    }

    assertThat(listGroupIds(SampleGroups::codeGroupIds)).hasSize(1);
    assertThat(listGroupIds(SampleGroups::callerGroupIds)).hasSize(4);
  }

  @Test
  void lostUpdatesAreNeverSampled() {
    addAllPairs(ValueSummary.ofNumber(5), 4, 4);

    assertThat(history.runShard()).isNotEmpty().allMatch(witness -> witness.sampleGroups() == null);
  }

  @Test
  @KnownBug("sampled-caller-pairs")
  void everyPairOfCallersWithEqualFillsHasAClass() {
    addAllPairs(ValueSummary.ABSENT, 5, 5);

    assertThat(
            history.runShard().stream()
                .map(witness -> List.of(witness.signature(), witness.classId()))
                .distinct())
        .hasSize(PAIR_COUNT);
  }

  private List<Long> listGroupIds(Function<SampleGroups, List<Long>> getIds) {
    return history.runShard().stream()
        .flatMap(witness -> getIds.apply(Objects.requireNonNull(witness.sampleGroups())).stream())
        .distinct()
        .toList();
  }

  private void addAllPairs(ValueSummary readValue, long firstValue, long secondValue) {
    for (int first = 1; first <= CALLER_COUNT; first++) {
      for (int second = first + 1; second <= CALLER_COUNT; second++) {
        addRace(first, second, readValue, firstValue, secondValue);
      }
    }
  }

  private void addRace(
      long firstCaller,
      long secondCaller,
      ValueSummary readValue,
      long firstValue,
      long secondValue) {
    long startMillis = 100 * ++raceCount;
    for (int side = 0; side < 2; side++) {
      AccessHistory.Request request = history.startRequest(raceCount, startMillis);
      request.endpointId = side == 0 ? firstCaller : secondCaller;
      request.addAccess(
          AccessHistory.READ_SITE, AccessType.READ, startMillis + 1 + side, readValue, readValue);
      request.addWrite(startMillis + 10 + 10L * side, side == 0 ? firstValue : secondValue);
    }
  }
}
