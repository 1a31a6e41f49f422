package io.raceproof.checker;

import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.finding.Certificate;
import io.raceproof.protocol.finding.ScheduleStep;
import io.raceproof.protocol.run.RunStep;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Requires production's record to show the blamed cycle. A safeguard that the sandbox lacks, such
 * as a monitor that a start-up flag turns on, prevents that cycle, so no record can show it.
 */
final class CycleWitness {
  private final Certificate certificate;
  private final RecordedRun recorded;
  private final List<RunStep> steps;

  /** The conflicts between steps of the suspect run that production performed too. */
  private final List<Conflict> conflicts;

  private final Set<String> blamedKeys;

  /** The indexes of two steps of different actors. */
  private record Conflict(int earlier, int later) {
    Conflict reverse() {
      return new Conflict(later, earlier);
    }
  }

  CycleWitness(Certificate certificate, RecordedRun recorded) {
    this.certificate = certificate;
    this.recorded = recorded;
    steps = certificate.suspect().steps();
    blamedKeys = Steps.collectBlamedKeys(certificate);
    List<Integer> indexes =
        IntStream.range(0, steps.size())
            .filter(index -> getActor(index) != RunStep.SHARED_ACTOR)
            .filter(index -> recorded.findCounterpart(index).isPresent())
            .boxed()
            .toList();
    conflicts =
        indexes.stream()
            .flatMap(
                later ->
                    indexes.stream()
                        .filter(earlier -> earlier < later && getActor(earlier) != getActor(later))
                        .map(earlier -> new Conflict(earlier, later)))
            .filter(conflict -> streamContested(conflict).findAny().isPresent())
            .toList();
  }

  /** Returns what production's record lacks, if it does not show the cycle. */
  Optional<String> findGap() {
    return Stream.of(
            certificate.marks().keySet().stream()
                .sorted()
                .filter(index -> recorded.findCounterpart(index).isEmpty())
                .map(index -> "production did not perform " + describeStep(index)),
            conflicts.stream()
                .filter(conflict -> !isAsRecorded(conflict) && !isInterchangeable(conflict))
                .map(
                    conflict ->
                        "production's record does not show %s before %s"
                            .formatted(
                                describeStep(conflict.earlier), describeStep(conflict.later))),
            Stream.of("production's record does not show the actors interleaved")
                .filter(unused -> !isCycleClosed()))
        .flatMap(Function.identity())
        .findFirst();
  }

  /**
   * The order of two marked steps must be shown. That of other steps must not be contradicted, if
   * the harm may depend on it.
   */
  private boolean isAsRecorded(Conflict conflict) {
    if (isMarked(conflict.earlier) && isMarked(conflict.later)) {
      return isShown(conflict) || (isSnapshotRead(conflict.later) && isShown(conflict.reverse()));
    }
    boolean relevant =
        streamContested(conflict).anyMatch(resource -> blamedKeys.contains(resource.key()))
            || Stream.of(conflict.earlier, conflict.later)
                .anyMatch(index -> feedsMarkedStep(index) && !recorded.hasRecordedInput(index));
    return !relevant
        || !recorded.showsOrder(/* earlier= */ conflict.later, /* later= */ conflict.earlier);
  }

  private boolean feedsMarkedStep(int index) {
    return Steps.hasAccess(getEvent(index), AccessType.READ::equals)
        && certificate.marks().keySet().stream()
            .anyMatch(marked -> marked >= index && getActor(marked) == getActor(index));
  }

  private boolean isSnapshotRead(int index) {
    return certificate.marks().get(index) == ScheduleStep.Mark.STALE_READ
        && Steps.isSql(getEvent(index));
  }

  /** A query that ends after a commit misses it all the same if its snapshot is older. */
  private boolean isShown(Conflict conflict) {
    return recorded.showsOrder(conflict.earlier, conflict.later)
        || (conflict.earlier > conflict.later
            && Steps.isSql(getEvent(conflict.earlier))
            && Steps.hasAccess(getEvent(conflict.earlier), AccessType.READ::equals)
            && (recorded.showsStartOrder(conflict.earlier, conflict.later)
                || (isSnapshotRead(conflict.earlier)
                    && recorded.hasResultOfOrder(conflict.earlier))));
  }

  /**
   * Whether two writes do the same harm in either order. Additions do. So do writes whose actors
   * both read before the other's write, unless one replaces what other code wrote.
   */
  private boolean isInterchangeable(Conflict conflict) {
    List<Event> events = List.of(getEvent(conflict.earlier), getEvent(conflict.later));
    if (!certificate.issueOrder().isEmpty()
        || !events.stream().allMatch(event -> Steps.hasAccess(event, AccessType::isWrite))) {
      return false;
    }
    if (!(isMarked(conflict.earlier) && isMarked(conflict.later))
        && streamContested(conflict)
            .allMatch(
                resource ->
                    events.stream()
                        .noneMatch(
                            event -> Steps.hasAccess(event, Steps::isReplacement, resource)))) {
      return true;
    }
    return hasShownMiss(getActor(conflict.later), getActor(conflict.earlier))
        && hasShownMiss(getActor(conflict.earlier), getActor(conflict.later))
        && (certificate.marks().get(conflict.earlier) != ScheduleStep.Mark.LOST_WRITE
            || events.get(0).site().frames().equals(events.get(1).site().frames()));
  }

  /**
   * Whether production shows that {@code reader} read a blamed key before {@code writer} wrote it.
   */
  private boolean hasShownMiss(int reader, int writer) {
    return streamShownOrders()
        .anyMatch(
            order ->
                getActor(order.later) == writer
                    && getActor(order.earlier) == reader
                    && Steps.hasAccess(getEvent(order.earlier), AccessType.READ::equals)
                    && streamContested(order)
                        .anyMatch(resource -> blamedKeys.contains(resource.key())));
  }

  private Stream<Conflict> streamShownOrders() {
    return conflicts.stream()
        .flatMap(conflict -> Stream.of(conflict, conflict.reverse()))
        .filter(this::isShown);
  }

  /** A run can lack a cycle of accesses, as when rows commit in another order than their ids. */
  private boolean isCycleClosed() {
    return !hasCycle(conflicts.stream()) || hasCycle(streamShownOrders());
  }

  /** The issue order is one more edge. */
  private boolean hasCycle(Stream<Conflict> orders) {
    Set<List<Integer>> edges =
        orders
            .map(order -> List.of(getActor(order.earlier), getActor(order.later)))
            .collect(Collectors.toCollection(HashSet::new));
    if (!certificate.issueOrder().isEmpty()) {
      edges.add(certificate.issueOrder());
    }
    // Removing each edge whose source has no incoming edge leaves only cycles and what follows
    // them.
    int edgeCount;
    do {
      edgeCount = edges.size();
      List<Integer> targets = edges.stream().map(edge -> edge.get(1)).toList();
      edges.removeIf(edge -> !targets.contains(edge.get(0)));
    } while (edges.size() < edgeCount);
    return !edges.isEmpty();
  }

  /** Streams the resources that both steps access, and at least one of them writes. */
  private Stream<Resource> streamContested(Conflict conflict) {
    return Stream.of(conflict, conflict.reverse())
        .flatMap(
            pair ->
                Steps.streamResources(getEvent(pair.earlier), AccessType::isWrite)
                    .filter(
                        resource -> Steps.hasAccess(getEvent(pair.later), type -> true, resource)));
  }

  private boolean isMarked(int index) {
    return certificate.marks().containsKey(index);
  }

  private String describeStep(int index) {
    return Steps.describeStep(steps.get(index));
  }

  private Event getEvent(int index) {
    return steps.get(index).event();
  }

  private int getActor(int index) {
    return steps.get(index).actorIndex();
  }
}
