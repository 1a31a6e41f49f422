package io.raceproof.analysis.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.analysis.shard.AccessLog.Link;
import io.raceproof.protocol.batch.AccessRecord;
import io.raceproof.protocol.batch.AccessSite;
import io.raceproof.protocol.batch.AccessView;
import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.clock.StepPath;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Position;
import io.raceproof.protocol.event.ValueSummary;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Compares the packed log and its indexes with lists and maps of objects. */
class AccessStorageTest {
  private static final int ACCESS_COUNT = 8 * AccessLog.CHUNK_ENTRY_COUNT;
  private static final List<AccessType> TYPES = List.of(AccessType.values());
  private static final List<Link> LINKS =
      List.of(
          Link.PREVIOUS_ON_KEY,
          Link.PREVIOUS_IN_TRACE,
          Link.NEXT_IN_TRACE,
          Link.PREVIOUS_WRITE,
          Link.NEXT_WRITE,
          Link.OLDER_ON_KEY,
          Link.OLDER_ON_FIELD,
          Link.SKIP_TO_CHECK);

  @Property(tries = 10)
  void logReturnsEachRetainedAccessAndLink(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    SiteOperations operations = new SiteOperations(new SiteProfiles());
    AccessLog log = new AccessLog(operations);
    List<AccessRecord> accesses = new ArrayList<>();
    Map<List<Object>, Long> targets = new HashMap<>();

    for (int count = 0; count < ACCESS_COUNT; count++) {
      accesses.add(generateAccess(random, random.nextLong()));
      appendAccess(log, operations, accesses.get(count), random);
      long source = random.nextLong(log.getFirstIndex(), log.getNextIndex());
      long target = random.nextLong(log.getFirstIndex(), log.getNextIndex());
      Link link = LINKS.get(random.nextInt(LINKS.size()));
      if (source != target) {
        log.setLink(source, link, target);
        targets.put(List.of(source, link), target);
      }
    }

    for (long index = log.getFirstIndex(); index < log.getNextIndex(); index++) {
      assertThat(log.getAccess(index)).isEqualTo(accesses.get((int) index));
      for (Link link : LINKS) {
        long target = targets.getOrDefault(List.of(index, link), AccessLog.NONE);
        assertThat(log.getLink(index, link))
            .isEqualTo(target < log.getFirstIndex() ? AccessLog.NONE : target);
      }
    }
    while (log.getSize() > 0) {
      log.removeFirstChunk();
    }
    assertThat(log.getBytes() + operations.getBytes()).isZero();
  }

  /** Many ids share their segment and their fingerprint. */
  @Property(tries = 10)
  void headsEqualAMapWhenFingerprintsCollide(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    SiteOperations operations = new SiteOperations(new SiteProfiles());
    AccessLog log = new AccessLog(operations);
    ListHeads heads = new ListHeads(log, log::getKeyHash);
    Map<Long, Long> expectedHeads = new HashMap<>();

    for (long index = 0; index < ACCESS_COUNT; index++) {
      long listId = (random.nextLong(128) << 57) | (random.nextLong(4) << 16) | random.nextLong(4);
      appendAccess(log, operations, generateAccess(random, listId), random);
      expectedHeads.values().removeIf(head -> head < log.getFirstIndex());
      long expectedHead = expectedHeads.getOrDefault(listId, AccessLog.NONE);
      heads.prefetchHeads(new long[] {listId}, 1);

      assertThat(heads.getHead(listId)).isEqualTo(expectedHead);
      if (random.nextInt(5) == 0) {
        heads.removeList(listId);
        expectedHeads.remove(listId);
      } else {
        assertThat(heads.replaceHead(listId, index)).isEqualTo(expectedHead);
        expectedHeads.put(listId, index);
      }
    }
  }

  /** Also removes the first chunk at random. */
  private static void appendAccess(
      AccessLog log, SiteOperations operations, AccessRecord access, SplittableRandom random) {
    if (log.getSize() > AccessLog.CHUNK_ENTRY_COUNT && random.nextInt(1500) == 0) {
      log.removeFirstChunk();
    }
    ReorderBuffer buffer = new ReorderBuffer(operations);
    buffer.addAccess(
        AccessView.of(access), operations.acquireOperation(access.site(), access.type()));
    buffer.moveOldestBucket(log);
  }

  private static AccessRecord generateAccess(SplittableRandom random, long keyHash) {
    long siteId = random.nextBoolean() ? random.nextInt(10) : random.nextLong();
    StepPath path =
        StepPath.of(random.ints(random.nextInt(1, 12), 0, 1 << random.nextInt(1, 20)).toArray());
    List<StepPath> unjoined = random.nextInt(4) == 0 ? List.of(StepPath.of(1, 300)) : List.of();
    long startMicros = random.nextLong(1L << 60);
    ValueSummary before = generateValue(random);
    return new AccessRecord(
        keyHash,
        random.nextBoolean() ? 0 : random.nextInt(),
        new AccessSite(siteId, (int) siteId, 7, 0, false, false),
        TYPES.get(random.nextInt(TYPES.size())),
        new Position(
            random.nextLong(),
            new Label(path, unjoined, random.nextBoolean()),
            startMicros - random.nextInt(-1_000_000, 1_000_000_000),
            startMicros,
            startMicros + random.nextInt(1 << random.nextInt(1, 29))),
        before,
        random.nextBoolean() ? before : generateValue(random),
        random.nextBoolean());
  }

  private static ValueSummary generateValue(SplittableRandom random) {
    long number = random.nextLong() >> random.nextInt(Long.SIZE);
    return List.of(
            ValueSummary.UNKNOWN,
            ValueSummary.ABSENT,
            ValueSummary.ofNumber(number),
            new ValueSummary(ValueSummary.Kind.DOCUMENT, random.nextInt(), number),
            new ValueSummary(ValueSummary.Kind.OPAQUE, random.nextInt(), 0))
        .get(random.nextInt(5));
  }
}
