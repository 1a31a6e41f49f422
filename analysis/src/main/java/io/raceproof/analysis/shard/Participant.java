package io.raceproof.analysis.shard;

import io.raceproof.protocol.batch.AccessRecord;
import io.raceproof.protocol.batch.AccessSite;
import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.event.Position;
import io.raceproof.protocol.event.ValueSummary;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One access with the other accesses of its trace to its key. Concurrent branches of the trace are
 * participants of their own, and are left out.
 *
 * @param index the position of {@code access} in the {@link AccessLog}
 * @param first the earliest of the accesses
 * @param basis the latest read before {@code access}, preferring a read of the same field
 * @param pathId hash of the set of the accesses' code ids and types, and of whether the key was
 *     absent
 * @param variantId equal for accesses that are interchangeable in a class, of which pruning keeps
 *     the latest
 * @param laterWrites the writes after {@code access}
 * @param concurrentIndexes the earlier log entries of the trace's concurrent branches on this key
 */
record Participant(
    long index,
    AccessRecord access,
    AccessRecord first,
    @Nullable AccessRecord basis,
    long pathId,
    long variantId,
    List<AccessRecord> laterWrites,
    List<Long> concurrentIndexes) {
  /** Bounds the cost of a trace that accesses one key in a loop. It applies in each direction. */
  static final int MAX_NEIGHBOR_COUNT = 24;

  static Participant load(AccessLog log, long index) {
    AccessRecord access = log.getAccess(index);
    if (log.getLink(index, AccessLog.Link.PREVIOUS_IN_TRACE) == AccessLog.NONE
        && log.getLink(index, AccessLog.Link.NEXT_IN_TRACE) == AccessLog.NONE) {
      return new Participant(
          index,
          access,
          access,
          null,
          hashPath(access, hashCodeStep(access)),
          hashVariant(access, hashStep(access)),
          List.of(),
          List.of());
    }
    Builder builder = new Builder(index, access);
    builder.addNeighbors(log, AccessLog.Link.PREVIOUS_IN_TRACE);
    builder.addNeighbors(log, AccessLog.Link.NEXT_IN_TRACE);
    return builder.build();
  }

  /** Code that finds its key absent may make other calls, even with the same accesses. */
  private static long hashPath(AccessRecord first, long codeStepSum) {
    return first.before().kind() == ValueSummary.Kind.ABSENT ? ~codeStepSum : codeStepSum;
  }

  private static long hashCodeStep(AccessRecord access) {
    return Hashing.combineHashes(access.site().codeId(), access.type().name().hashCode());
  }

  Position getPosition() {
    return access.position();
  }

  boolean isWrite() {
    return access.type().isWrite();
  }

  private static long hashVariant(AccessRecord access, long sequenceId) {
    AccessSite site = access.site();
    return Hashing.combineHashes(
        Hashing.combineHashes(hashStep(access), sequenceId),
        site.lockDigest() * 2L + (site.detached() ? 1 : 0));
  }

  /**
   * Whether this is a read whose conflict with {@code write} recurs at one of its own later writes.
   */
  boolean isSubsumed(AccessRecord write) {
    if (isWrite()) {
      return false;
    }
    for (AccessRecord laterWrite : laterWrites) {
      if (laterWrite.overlapsField(write) && !write.precedesInTrace(laterWrite)) {
        return true;
      }
    }
    return false;
  }

  private static long hashStep(AccessRecord access) {
    return Hashing.combineHashes(access.site().siteId(), access.type().name().hashCode());
  }

  private static final class Builder {
    private final long index;
    private final AccessRecord access;
    private final List<AccessRecord> laterWrites = new ArrayList<>(0);
    private final List<Long> concurrentIndexes = new ArrayList<>(0);
    private AccessRecord first;
    private @Nullable AccessRecord basis;
    private long[] stepHashes;
    private long codeStepSum;

    Builder(long index, AccessRecord access) {
      this.index = index;
      this.access = access;
      this.first = access;
      this.stepHashes = new long[] {hashStep(access)};
      this.codeStepSum = hashCodeStep(access);
    }

    void addNeighbors(AccessLog log, AccessLog.Link direction) {
      long neighborIndex = log.getLink(index, direction);
      for (int count = 0; count < MAX_NEIGHBOR_COUNT && neighborIndex != AccessLog.NONE; count++) {
        addNeighbor(neighborIndex, log.getAccess(neighborIndex));
        neighborIndex = log.getLink(neighborIndex, direction);
      }
    }

    Participant build() {
      long sequenceId = 0;
      for (long stepHash : stepHashes) {
        sequenceId += stepHash;
      }
      return new Participant(
          index,
          access,
          first,
          basis,
          hashPath(first, codeStepSum),
          hashVariant(access, sequenceId),
          laterWrites,
          concurrentIndexes);
    }

    private void addNeighbor(long neighborIndex, AccessRecord neighbor) {
      if (neighbor.precedesInTrace(access)) {
        addStep(neighbor);
        if (neighbor.position().startMicros() <= first.position().startMicros()) {
          first = neighbor;
        }
        if (neighbor.type().isRead() && isBetterBasis(neighbor)) {
          basis = neighbor;
        }
      } else if (access.precedesInTrace(neighbor)) {
        addStep(neighbor);
        if (neighbor.type().isWrite()) {
          laterWrites.add(neighbor);
        }
      } else if (neighborIndex < index && !neighbor.getEventId().equals(access.getEventId())) {
        concurrentIndexes.add(neighborIndex);
      }
    }

    private boolean isBetterBasis(AccessRecord read) {
      if (basis == null) {
        return true;
      }
      boolean overlapping = read.overlapsField(access);
      return overlapping == basis.overlapsField(access) ? basis.precedesInTrace(read) : overlapping;
    }

    private void addStep(AccessRecord step) {
      long stepHash = hashStep(step);
      for (long known : stepHashes) {
        if (known == stepHash) {
          return;
        }
      }
      stepHashes = Arrays.copyOf(stepHashes, stepHashes.length + 1);
      stepHashes[stepHashes.length - 1] = stepHash;
      codeStepSum += hashCodeStep(step);
    }
  }
}
