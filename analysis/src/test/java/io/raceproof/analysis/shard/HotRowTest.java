package io.raceproof.analysis.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.analysis.shard.AccessHistory.Request;
import io.raceproof.protocol.batch.AccessRecord;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.ValueSummary;
import io.raceproof.protocol.witness.Anomaly;
import io.raceproof.protocol.witness.MissingEvidence;
import io.raceproof.protocol.witness.Witness;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Many endpoints read one row and then increment it, once per millisecond in all. */
class HotRowTest {
  private static final long KEY_HASH = 1;
  private static final int REQUEST_COUNT = 12_000;
  private static final long RARE_SITE = 90_000;

  /** Whether the endpoints call one handler, or each has its own code. */
  enum Code {
    SHARED,
    DISTINCT
  }

  private final AccessHistory history = new AccessHistory(256 << 20);
  private final Map<Long, Long> endpointIdsByTrace = new HashMap<>();

  @ParameterizedTest
  @CsvSource({"SHARED, 200", "DISTINCT, 400"})
  void classesGrowLinearlyWithTheEndpoints(Code code, int endpointCount) {
    addLoad(code, endpointCount, 25);

    List<Witness> witnesses = history.runShard();

    int firstPairCount =
        code == Code.SHARED
            ? ConflictClassifier.FIRST_CALLER_PAIR_COUNT
            : ConflictClassifier.FIRST_CODE_PAIR_COUNT;
    assertThat(countClasses(witnesses)).isLessThan(8L * endpointCount + 5L * firstPairCount);
    assertThat(witnesses).hasSizeLessThan(2 * REQUEST_COUNT);
    assertThat(listLimitDetails(witnesses)).anyMatch(detail -> detail.contains("every pair"));
  }

  @ParameterizedTest
  @EnumSource(Code.class)
  void everyEndpointHasAStaleCheckOfItsOwnInEachOrder(Code code) {
    addLoad(code, 200, 25);

    List<Witness> staleChecks =
        history.runShard().stream()
            .filter(witness -> witness.anomaly() == Anomaly.SHARED_CHECK)
            .toList();

    assertThat(staleChecks.stream().map(witness -> getEndpointId(witness.first().traceId())))
        .containsAll(endpointIdsByTrace.values().stream().distinct().toList());
    assertThat(staleChecks.stream().map(witness -> getEndpointId(witness.second().traceId())))
        .containsAll(endpointIdsByTrace.values().stream().distinct().toList());
  }

  @Test
  void conflictsPerAccessDoNotGrowWithTheOverlap() {
    addLoad(Code.SHARED, 400, 400);

    history.runShard();

    assertThat(history.occurrenceCount).isLessThan(70L * REQUEST_COUNT);
  }

  @ParameterizedTest
  @CsvSource({"SHARED, 400", "DISTINCT, 25"})
  void singleLostUpdateHasAWitness(Code code, int workMillis) {
    addLoad(code, 400, workMillis);
    Request request = history.startRequest(KEY_HASH, 10_000);
    addRead(request, RARE_SITE, 10_001, 2L * (10_001 - workMillis));
    request.addAccess(
        RARE_SITE + 1, AccessType.WRITE, 10_200, ValueSummary.UNKNOWN, ValueSummary.ofNumber(7));

    assertThat(history.runShard())
        .anyMatch(
            witness ->
                witness.anomaly() == Anomaly.OVERWRITTEN_READ
                    && witness.second().traceId() == request.traceId);
  }

  /** Over 256 other code paths write between the two. */
  @ParameterizedTest
  @CsvSource({"SHARED, true", "SHARED, false", "DISTINCT, false"})
  void twoRareEndpointsMeetEachOther(Code code, boolean callSharedCode) {
    addLoad(code, 400, 25);
    long siteId = callSharedCode ? AccessHistory.READ_SITE : RARE_SITE;
    Request first = addRequest(1001, siteId, 10_000, 10_100);
    Request second = addRequest(1002, siteId, 10_010, 10_900);

    assertThat(history.runShard())
        .anyMatch(
            witness ->
                witness.anomaly() == Anomaly.SHARED_CHECK
                    && witness.first().traceId() == first.traceId
                    && witness.second().traceId() == second.traceId);
  }

  @Test
  void counterOfManyEndpointsReachesNoLimit() {
    for (long millis = 0; millis < 1000; millis++) {
      Request request = history.startRequest(KEY_HASH, 0);
      request.endpointId = millis;
      request.addIncrement(millis, millis, millis + 1);
    }

    assertThat(history.runShard()).isEmpty();
  }

  @Test
  void shardsGiveMostConflictsTheSameSignatures() {
    addLoad(Code.SHARED, 200, 25);
    List<AccessRecord> accesses = List.copyOf(history.accesses);
    Set<Object> signatures = Set.copyOf(listSignatures(history.runShard()));
    AccessHistory other = new AccessHistory(256 << 20);
    other.accesses.addAll(accesses.subList(accesses.size() / 2, accesses.size()));

    assertThat(listSignatures(other.runShard()))
        .filteredOn(signature -> !signatures.contains(signature))
        .hasSizeLessThan(3 * ConflictClassifier.FIRST_CALLER_PAIR_COUNT);
  }

  @Test
  void fullShardSamplesKnownCodeAndKeepsAClassForNewCode() {
    int lockCount = 1000;
    for (long patternId = 1; patternId <= 20; patternId++) {
      for (int lock = 1; lock <= lockCount; lock++) {
        addBlindWrites(patternId * lockCount + lock, patternId, lock, patternId, lock);
      }
    }
    addBlindWrites(-1, 20, 0, RARE_SITE, 2000);

    List<Witness> witnesses = history.runShard();

    assertThat(countClasses(witnesses)).isLessThan(ClassQuotas.SOFT_CLASS_COUNT + 100L);
    assertThat(history.occurrenceCount).isEqualTo(20L * lockCount + 1);
    assertThat(listLimitDetails(witnesses)).singleElement().asString().contains("16384 classes");
    assertThat(witnesses)
        .filteredOn(witness -> witness.keyHash() == -1)
        .singleElement()
        .matches(witness -> witness.signature().firstSiteId() == RARE_SITE);
  }

  private void addBlindWrites(long keyHash, long patternId, int lock, long siteId, long millis) {
    for (int offset = 1; offset <= 2; offset++) {
      Request request = history.startRequest(keyHash, millis);
      request.patternId = patternId;
      request.lockDigest = lock;
      request.addAccess(
          siteId,
          AccessType.WRITE,
          millis + offset,
          ValueSummary.UNKNOWN,
          ValueSummary.ofNumber(offset));
    }
  }

  private void addLoad(Code code, int endpointCount, int workMillis) {
    SplittableRandom random = new SplittableRandom(1);
    for (long millis = 0; millis < REQUEST_COUNT; millis++) {
      long endpointId = 1L + random.nextInt(endpointCount);
      long siteId = code == Code.SHARED ? AccessHistory.READ_SITE : 2 * endpointId;
      Request request = addRequest(endpointId, siteId, millis, millis + workMillis);
      endpointIdsByTrace.put(request.traceId, endpointId);
    }
  }

  /** The row holds 1,000 more than twice the time in milliseconds. */
  private Request addRequest(long endpointId, long siteId, long startMillis, long writeMillis) {
    Request request = history.startRequest(KEY_HASH, startMillis);
    request.endpointId = endpointId;
    addRead(request, siteId, startMillis + 1, 1002 + 2 * startMillis);
    request.addAccess(
        siteId + 1,
        AccessType.INCREMENT,
        writeMillis,
        ValueSummary.ofNumber(1000 + 2 * writeMillis),
        ValueSummary.ofNumber(1002 + 2 * writeMillis));
    return request;
  }

  private static void addRead(Request request, long siteId, long millis, long value) {
    ValueSummary read = ValueSummary.ofNumber(value);
    request.addAccess(siteId, AccessType.READ, millis, read, read);
  }

  private long getEndpointId(long traceId) {
    return endpointIdsByTrace.getOrDefault(traceId, 0L);
  }

  private static long countClasses(List<Witness> witnesses) {
    return witnesses.stream()
        .map(witness -> List.of(witness.signature(), witness.classId(), witness.anomaly()))
        .distinct()
        .count();
  }

  private static List<Object> listSignatures(List<Witness> witnesses) {
    return witnesses.stream().<Object>map(Witness::signature).distinct().toList();
  }

  private static Stream<String> listLimitDetails(List<Witness> witnesses) {
    return witnesses.stream()
        .flatMap(witness -> witness.missingEvidence().stream())
        .filter(evidence -> evidence.cause() == MissingEvidence.Cause.EVICTED)
        .map(MissingEvidence::detail)
        .collect(Collectors.toSet())
        .stream();
  }
}
