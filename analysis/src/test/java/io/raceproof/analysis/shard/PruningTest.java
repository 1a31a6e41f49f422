package io.raceproof.analysis.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.raceproof.analysis.shard.AccessHistory.Request;
import io.raceproof.protocol.batch.AccessRecord;
import io.raceproof.protocol.batch.AccessSite;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.EventId;
import io.raceproof.protocol.event.ValueSummary;
import io.raceproof.protocol.witness.Anomaly;
import io.raceproof.protocol.witness.Witness;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the shard with a reference that enumerates all pairs and shares no code with it. */
class PruningTest {
  private static final List<List<AccessType>> ENDPOINTS =
      List.of(
          List.of(AccessType.READ),
          List.of(AccessType.WRITE),
          List.of(AccessType.READ, AccessType.WRITE),
          List.of(AccessType.READ, AccessType.UPDATE),
          List.of(AccessType.DELETE, AccessType.READ));

  private record Variant(AccessSite site, Set<Long> siteIds) {}

  private record PairClass(Variant earlier, Variant later) {}

  /** Each of these histories has more than 48 classes in one signature. */
  @ParameterizedTest
  @ValueSource(longs = {248, 1542, 2068, 3381, 3516, 3758, 4424, 4611, 5217, 5707})
  void keepsEveryClassOfALargeSignature(long seed) {
    keepsEveryClassAndOverwrittenReadOfTheReference(seed);
  }

  /** Runs the seeds below the system property {@code pruning.seedCount}. */
  @Test
  void keepsEveryClassOfConsecutiveSeeds() {
    LongStream.range(0, Long.getLong("pruning.seedCount", 10))
        .forEach(
            seed ->
                assertThatCode(() -> keepsEveryClassAndOverwrittenReadOfTheReference(seed))
                    .as("seed %d", seed)
                    .doesNotThrowAnyException());
  }

  @Property(tries = 150)
  void keepsEveryClassAndOverwrittenReadOfTheReference(@ForAll long seed) {
    AccessHistory history = generateHistory(new SplittableRandom(seed));
    List<AccessRecord> accesses = List.copyOf(history.accesses);
    Map<EventId, List<AccessRecord>> tasks =
        accesses.stream()
            .collect(
                Collectors.toMap(
                    AccessRecord::getEventId,
                    access ->
                        accesses.stream()
                            .filter(
                                other ->
                                    other.equals(access)
                                        || other.precedesInTrace(access)
                                        || access.precedesInTrace(other))
                            .toList()));
    Map<EventId, Variant> variants =
        accesses.stream()
            .collect(
                Collectors.toMap(
                    AccessRecord::getEventId,
                    access ->
                        new Variant(
                            access.site(),
                            tasks.get(access.getEventId()).stream()
                                .map(other -> other.site().siteId())
                                .collect(Collectors.toSet()))));
    Set<PairClass> expectedClasses = new HashSet<>();
    Set<PairClass> expectedOverwrites = new HashSet<>();
    for (AccessRecord earlier : accesses) {
      for (AccessRecord later : accesses) {
        if (isReorderable(earlier, later)
            && !isReadBeforeOwnWrite(earlier, tasks)
            && !isReadBeforeOwnWrite(later, tasks)) {
          PairClass pair =
              new PairClass(variants.get(earlier.getEventId()), variants.get(later.getEventId()));
          expectedClasses.add(pair);
          AccessRecord first = tasks.get(later.getEventId()).get(0);
          if (earlier.type().isWrite()
              && later.type() == AccessType.WRITE
              && first.position().endMicros() < earlier.position().startMicros()) {
            expectedOverwrites.add(pair);
          }
        }
      }
    }

    // Unrelated keys spread the accesses over many chunks of the log.
    for (int millis = 0; millis < 20_000; millis++) {
      history.startRequest(-1L - millis, millis).addRead(millis, 1);
    }

    List<Witness> witnesses = history.runShard();

    Function<Witness, PairClass> toClass =
        witness -> new PairClass(variants.get(witness.first()), variants.get(witness.second()));
    assertThat(witnesses.stream().map(toClass).filter(pair -> !expectedClasses.contains(pair)))
        .as("writes after separate checks")
        .allMatch(pair -> pair.earlier().site().siteId() == pair.later().site().siteId());
    assertThat(history.countedWitnesses.stream().map(toClass).collect(Collectors.toSet()))
        .isNotEmpty()
        .isEqualTo(expectedClasses);
    assertThat(
            witnesses.stream()
                .filter(witness -> witness.anomaly() == Anomaly.OVERWRITTEN_READ)
                .map(toClass)
                .collect(Collectors.toSet()))
        .isEqualTo(expectedOverwrites);
  }

  private static boolean isReorderable(AccessRecord earlier, AccessRecord later) {
    long endMicros = earlier.position().endMicros();
    if (endMicros >= later.position().endMicros()
        || earlier.keyHash() != later.keyHash()
        || !earlier.overlapsField(later)
        || !(earlier.type().isWrite() || later.type().isWrite())
        || earlier.precedesInTrace(later)) {
      return false;
    }
    return later.position().traceStartMicros() <= endMicros
        || later.site().detached()
        || (earlier.site().detached()
            && later.position().startMicros() - endMicros <= ConflictFinder.DETACHED_DELAY_MICROS);
  }

  private static boolean isReadBeforeOwnWrite(
      AccessRecord access, Map<EventId, List<AccessRecord>> tasks) {
    return !access.type().isWrite()
        && tasks.get(access.getEventId()).stream().anyMatch(access::precedesInTrace);
  }

  private static AccessHistory generateHistory(SplittableRandom random) {
    AccessHistory history = new AccessHistory(64 << 20);
    BitSet usedMillis = new BitSet();
    int durationMillis = random.nextInt(200, 20_000);
    for (int count = 0; count < 150; count++) {
      int startMillis = random.nextInt(durationMillis);
      Request root = history.startRequest(random.nextInt(count < 100 ? 3 : 20), startMillis);
      for (int branchCount = random.nextInt(1, 3); branchCount > 0; branchCount--) {
        Request branch = root.forkBranch();
        branch.fieldHash = random.nextInt(3);
        branch.detached = random.nextInt(8) == 0;
        branch.lockDigest = branch.detached ? 0 : random.nextInt(2);
        int endpoint = random.nextInt(ENDPOINTS.size());
        int stepCount = random.nextInt(4) == 0 ? 1 : ENDPOINTS.get(endpoint).size();
        int millis = startMillis;
        for (int step = 0; step < stepCount; step++) {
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
    return history;
  }
}
