package io.raceproof.replay.schedule;

import io.raceproof.oracle.outcome.Messages;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventId;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.MessageLink;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.http.RecordedRequest;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.replay.plan.Commutativity;
import io.raceproof.replay.plan.Events;
import io.raceproof.stores.api.StoreDrivers;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * What one command or call of a run may touch.
 *
 * @param latentAccesses those that its transaction is assumed to make at another step
 */
record Footprint(int actor, String stepKey, List<Access> accesses, List<Access> latentAccesses) {
  /** What can change if two operations of different actors swap, in ascending order. */
  enum Dependence {
    NONE,
    /** Two increments return other numbers, and leave the same one. */
    RESULTS,
    /** A read sees the write only if the store does not isolate transactions as assumed. */
    VISIBILITY,
    STATE
  }

  /**
   * Lists the actors' operations in the order in which they took effect. A statement that waited
   * for a lock did so when it completed.
   */
  static List<Footprint> listAll(RunResult result) {
    List<Event> completed = result.run().steps().stream().map(RunStep::event).toList();
    Map<EventId, Long> times = assignTimes(result.operations(), completed);
    return OperationOrder.sortByTime(
            result.operations(), step -> Optional.ofNullable(times.get(step.event().getId())))
        .stream()
        .map(
            step ->
                new Footprint(
                    step.actorIndex(),
                    step.stepKey(),
                    listAccesses(step, completed),
                    StoreDrivers.findStoreDriver(step.event().operation().protocol())
                        .map(driver -> driver.listLatentAccesses(step.event(), completed))
                        .orElse(List.of())))
        .toList();
  }

  /**
   * Orders the {@code released} operations by their release, but each command after all that
   * completed before it. A call keeps its position, since it completes only with its callee.
   */
  private static Map<EventId, Long> assignTimes(List<RunStep> released, List<Event> completed) {
    long releaseInterval = completed.size() + 1L;
    Map<EventId, Long> times = new HashMap<>();
    for (int index = 0; index < released.size(); index++) {
      times.put(released.get(index).event().getId(), index * releaseInterval);
    }
    long latestTime = 0;
    for (Event event : completed) {
      Long releaseTime = times.get(event.getId());
      if (event.kind() == EventKind.COMMAND && releaseTime != null) {
        latestTime = Math.max(latestTime + 1, releaseTime);
        times.put(event.getId(), latestTime);
      }
    }
    return times;
  }

  private static List<Access> listAccesses(RunStep step, List<Event> runEvents) {
    Event operation = step.event();
    List<Access> accesses = new ArrayList<>(operation.accesses());

    // The order in which actors take a library's lock decides that of their other operations on it.
    accesses.removeIf(access -> access.resource().isLock() && access.type() != AccessType.CLAIM);
    for (MessageLink message : operation.messages()) {
      if (runEvents.stream()
          .anyMatch(entry -> Events.isDelivery(entry) && Events.shareQueue(operation, entry))) {
        accesses.add(Access.of(getQueue(message), AccessType.WRITE));
      }
    }
    if (operation.kind() == EventKind.CALL && step.execution() != RunStep.Execution.LIVE) {
      RecordedRequest request = RecordedRequest.decode(operation.operation().request());
      if (Messages.REPLACING_METHODS.contains(request.method())) {
        // The last such call decides what the third party holds.
        accesses.add(
            Access.of(
                new Resource(operation.operation().target(), request.getPath(), ""),
                AccessType.WRITE));
      }
    }
    return accesses;
  }

  static Resource getQueue(MessageLink message) {
    return new Resource("queue", Long.toString(message.orderingKey()), "");
  }

  Footprint omitResources(Predicate<Resource> resourceFilter) {
    return new Footprint(
        actor,
        stepKey,
        accesses.stream().filter(access -> !resourceFilter.test(access.resource())).toList(),
        latentAccesses);
  }

  Dependence findDependence(Footprint other) {
    return Collections.max(
        List.of(
            findDependence(accesses, other.accesses, Dependence.STATE),
            findDependence(accesses, other.latentAccesses, Dependence.VISIBILITY),
            findDependence(latentAccesses, other.accesses, Dependence.VISIBILITY),
            findDependence(latentAccesses, other.latentAccesses, Dependence.VISIBILITY)));
  }

  private static Dependence findDependence(
      List<Access> first, List<Access> second, Dependence readWriteDependence) {
    Dependence dependence = Dependence.NONE;
    for (Access access : first) {
      for (Access otherAccess : second) {
        if (!access.resource().overlaps(otherAccess.resource())) {
          continue;
        }
        if (!Commutativity.commute(access.type(), otherAccess.type())) {
          if (access.type() != AccessType.READ && otherAccess.type() != AccessType.READ) {
            return Dependence.STATE;
          }
          dependence = readWriteDependence;
        } else if (access.type() == AccessType.INCREMENT && dependence == Dependence.NONE) {
          dependence = Dependence.RESULTS;
        }
      }
    }
    return dependence;
  }
}
