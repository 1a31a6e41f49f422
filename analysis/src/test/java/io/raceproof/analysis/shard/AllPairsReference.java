package io.raceproof.analysis.shard;

import io.raceproof.protocol.batch.AccessRecord;
import io.raceproof.protocol.batch.AccessSite;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.EventId;
import io.raceproof.protocol.event.ValueSummary;
import io.raceproof.protocol.witness.Witness;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;

/** Enumerates all pairs of a history by the rules of docs/pruning.md, with no code of the shard. */
final class AllPairsReference {
  record Variant(AccessSite site, Set<Long> siteIds) {}

  record PairClass(Variant earlier, Variant later) {}

  /** An access, and the accesses of its task in program order. */
  private record Side(AccessRecord access, List<AccessRecord> task, Variant variant) {
    List<AccessRecord> listEarlierAccesses() {
      return task.subList(0, task.indexOf(access));
    }
  }

  final Set<PairClass> classes = new HashSet<>();
  final Set<PairClass> overwrites = new HashSet<>();
  private final Map<EventId, Side> sides = new HashMap<>();

  /** Each task's {@code accesses} are in program order, and all end times differ. */
  AllPairsReference(List<AccessRecord> accesses) {
    Map<Long, List<AccessRecord>> traces =
        accesses.stream().collect(Collectors.groupingBy(access -> access.position().traceId()));
    for (AccessRecord access : accesses) {
      List<AccessRecord> task =
          traces.get(access.position().traceId()).stream()
              .filter(
                  other ->
                      other.equals(access)
                          || other.precedesInTrace(access)
                          || access.precedesInTrace(other))
              .toList();
      Set<Long> siteIds =
          task.stream().map(other -> other.site().siteId()).collect(Collectors.toSet());
      sides.put(access.getEventId(), new Side(access, task, new Variant(access.site(), siteIds)));
    }
    List<Side> all = List.copyOf(sides.values());
    for (Side earlier : all) {
      for (Side later : all) {
        addPair(earlier, later);
      }
    }
  }

  Set<PairClass> getClasses(List<Witness> witnesses) {
    return witnesses.stream()
        .map(
            witness ->
                new PairClass(
                    sides.get(witness.first()).variant, sides.get(witness.second()).variant))
        .collect(Collectors.toSet());
  }

  boolean isConflicting(Witness witness) {
    return isConflicting(sides.get(witness.first()).access, sides.get(witness.second()).access);
  }

  private static boolean isConflicting(AccessRecord earlier, AccessRecord later) {
    return earlier.keyHash() == later.keyHash()
        && earlier.overlapsField(later)
        && (earlier.type().isWrite() || later.type().isWrite())
        && !earlier.precedesInTrace(later);
  }

  private void addPair(Side earlier, Side later) {
    if (!isReorderable(earlier.access, later.access)
        || isRepresentedByOwnWrite(earlier, later.access)
        || isRepresentedByOwnWrite(later, earlier.access)
        || isCommutative(earlier, later)) {
      return;
    }
    PairClass pair = new PairClass(earlier.variant, later.variant);
    classes.add(pair);
    if (earlier.access.type().isWrite()
        && later.access.type() == AccessType.WRITE
        && later.listEarlierAccesses().stream()
            .anyMatch(
                read ->
                    read.overlapsField(earlier.access)
                        && read.position().endMicros() < earlier.access.position().startMicros())) {
      overwrites.add(pair);
    }
  }

  private static boolean isReorderable(AccessRecord earlier, AccessRecord later) {
    long endMicros = earlier.position().endMicros();
    return endMicros < later.position().endMicros()
        && isConflicting(earlier, later)
        && (later.position().traceStartMicros() <= endMicros
            || later.site().detached()
            || (earlier.site().detached()
                && later.position().startMicros() - endMicros
                    <= ConflictFinder.DETACHED_DELAY_MICROS));
  }

  private static boolean isRepresentedByOwnWrite(Side side, AccessRecord other) {
    return !side.access.type().isWrite()
        && side.task.stream()
            .anyMatch(
                own ->
                    own.type().isWrite()
                        && side.access.precedesInTrace(own)
                        && own.overlapsField(other));
  }

  private static boolean isCommutative(Side earlier, Side later) {
    AccessType type = earlier.access.type();
    boolean reordered =
        earlier.access.site().codeId() == later.access.site().codeId()
            && later.access.position().traceStartMicros()
                < earlier.access.position().traceStartMicros();
    return (type == AccessType.INCREMENT || (type == AccessType.APPEND && !reordered))
        && later.access.type() == type
        && !hasCheck(earlier)
        && !hasCheck(later);
  }

  private static boolean hasCheck(Side side) {
    return side.listEarlierAccesses().stream()
        .anyMatch(
            check ->
                check.type() != side.access.type()
                    || (check.type() == AccessType.INCREMENT
                        && (check.site().siteId() != side.access.site().siteId()
                            || (!check.after().equals(ValueSummary.UNKNOWN)
                                && !isLoop(check, side.access)))
                        && check.overlapsField(side.access)));
  }

  /** Whether two increments are known to have equal amounts. */
  private static boolean isLoop(AccessRecord first, AccessRecord second) {
    return findAmount(first).isPresent() && findAmount(first).equals(findAmount(second));
  }

  private static OptionalLong findAmount(AccessRecord increment) {
    if (increment.after().kind() != ValueSummary.Kind.NUMBER) {
      return OptionalLong.empty();
    }
    return switch (increment.before().kind()) {
      case ABSENT -> OptionalLong.of(increment.after().number());
      case NUMBER -> OptionalLong.of(increment.after().number() - increment.before().number());
      case UNKNOWN, DOCUMENT, OPAQUE -> OptionalLong.empty();
    };
  }
}
