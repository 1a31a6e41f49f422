package io.raceproof.analysis.shard;

import io.raceproof.protocol.batch.AccessRecord;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Position;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One access with the other accesses of its trace to its key. Concurrent branches of the trace are
 * participants of their own, and are left out.
 *
 * @param index the position of {@code access} in the {@link AccessLog}
 * @param first the earliest of the accesses
 * @param basis the latest read before {@code access}, preferring a read of the same field
 * @param earlierTypes the types of the accesses before {@code access}
 * @param hasCheck whether the code may have decided on {@code access} by an earlier one: an access
 *     of another type to any field, or an increment of the same field at another site
 * @param pathId hash of the set of the accesses' code ids and types, and of whether the key was
 *     absent
 * @param variantId equal for accesses that are interchangeable in a class, of which pruning keeps
 *     the latest
 * @param laterWrites the writes after {@code access}, if that is a read
 */
record Participant(
    long index,
    AccessRecord access,
    AccessRecord first,
    @Nullable AccessRecord basis,
    Set<AccessType> earlierTypes,
    boolean hasCheck,
    long pathId,
    long variantId,
    List<AccessRecord> laterWrites) {
  Position getPosition() {
    return access.position();
  }

  boolean isWrite() {
    return access.type().isWrite();
  }

  /**
   * Whether this is a read whose conflict with {@code write} recurs at one of its own later writes.
   */
  boolean isSubsumed(AccessRecord write) {

    for (AccessRecord laterWrite : laterWrites) {
      if (laterWrite.overlapsField(write) && !write.precedesInTrace(laterWrite)) {
        return true;
      }
    }
    return false;
  }
}
