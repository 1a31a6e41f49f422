package io.raceproof.replay.oracle;

import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.event.ValueSummary;
import io.raceproof.protocol.run.Run;
import io.raceproof.protocol.run.RunStep;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One access of a run, with its step and the step's index. */
record StepAccess(int index, RunStep step, Access access) {
  /** Leaves out locks: an actor that misses one is refused only if it then acts differently. */
  static List<StepAccess> listAll(Run run) {
    List<StepAccess> accesses = new ArrayList<>();
    for (int index = 0; index < run.steps().size(); index++) {
      RunStep step = run.steps().get(index);
      for (Access access : step.event().accesses()) {
        if (!access.resource().isLock()) {
          accesses.add(new StepAccess(index, step, access));
        }
      }
    }
    return accesses;
  }

  /** Keeps the first and the last of the {@code accesses} that one line makes to one resource. */
  static Stream<StepAccess> selectLoopEnds(Stream<StepAccess> accesses) {
    record Loop(int actor, Site site, Resource resource, AccessType type) {}
    return accesses
        .collect(
            Collectors.groupingBy(
                each ->
                    new Loop(each.getActor(), each.getSite(), each.getResource(), each.getType()),
                LinkedHashMap::new,
                Collectors.toList()))
        .values()
        .stream()
        .flatMap(
            loop ->
                loop.size() == 1
                    ? loop.stream()
                    : Stream.of(loop.get(0), loop.get(loop.size() - 1)))
        .sorted(Comparator.comparingInt(StepAccess::index));
  }

  int getActor() {
    return step.actorIndex();
  }

  Event getEvent() {
    return step.event();
  }

  Site getSite() {
    return step.event().site();
  }

  Resource getResource() {
    return access.resource();
  }

  /** Returns the key and field as one text. */
  String getName() {
    return (getResource().key() + " " + getResource().field()).strip();
  }

  AccessType getType() {
    return access.type();
  }

  boolean isWrite() {
    return access.type().isWrite();
  }

  /** Whether the access observes a value without changing it, other than by taking a delivery. */
  boolean isPlainRead() {
    return !isWrite() && getEvent().messages().isEmpty();
  }

  /** Whether the access can be a check: a plain read, or a script, which may only read. */
  boolean mayBeCheck() {
    return isPlainRead()
        || (getType() == AccessType.UPDATE
            && access.after().kind() == ValueSummary.Kind.UNKNOWN
            && getEvent().messages().isEmpty());
  }

  /** Whether the access replaces a value, whatever it was. */
  boolean isOverwrite() {
    return getType() == AccessType.WRITE || getType() == AccessType.DELETE;
  }

  boolean hasSameActor(StepAccess other) {
    return getActor() == other.getActor();
  }

  boolean overlaps(StepAccess other) {
    return getResource().overlaps(other.getResource());
  }

  /**
   * Whether {@code other}, of this run or another, is the same actor's access from the same site.
   * One source line can hold both a read and a write.
   */
  boolean repeats(StepAccess other) {
    return hasSameActor(other)
        && getSite().id() == other.getSite().id()
        && overlaps(other)
        && (getType() == AccessType.READ) == (other.getType() == AccessType.READ);
  }
}
