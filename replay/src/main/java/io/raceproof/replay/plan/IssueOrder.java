package io.raceproof.replay.plan;

import io.raceproof.analysis.trace.TraceOrder;
import io.raceproof.protocol.clock.StepPath;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventId;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Trace;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The causal order in which the actors' conflicting operations were issued, where one exists and
 * nothing enforces it: two messages by their publishes, work after a response before the client's
 * next request, the rest of a publisher before the delivery. Independent actors, awaited branches,
 * retries and two synchronous requests have none.
 */
record IssueOrder(Recording recording) {
  /** An order of two branches that their code may rely on. */
  private record BranchOrder(List<Integer> actors, boolean established) {}

  /** {@code first} and {@code second} are the conflicting events. */
  List<Integer> listActors(ActorSet actors, Event first, Event second) {
    if (actors.size() != 2) {
      return List.of();
    }
    if (actors instanceof ActorSet.Branches branches) {
      return orderBranches(branches.branch(), first, second)
          .filter(BranchOrder::established)
          .map(BranchOrder::actors)
          .orElse(List.of());
    }
    return canHaveIssueOrder(actors, first, second)
            && isIssuedBefore(actors.roots().get(0), actors.roots().get(1))
        ? List.of(0, 1)
        : List.of();
  }

  /**
   * Returns the issue orders that clock uncertainty, a chain of messages or a fork allows, if the
   * recording establishes none.
   */
  List<List<Integer>> listUncertainOrders(ActorSet actors, Event first, Event second) {
    if (actors instanceof ActorSet.Branches branches) {
      return orderBranches(branches.branch(), first, second).stream()
          .filter(order -> !order.established)
          .map(BranchOrder::actors)
          .toList();
    }
    if (!canHaveIssueOrder(actors, first, second) || !listActors(actors, first, second).isEmpty()) {
      return List.of();
    }
    List<Event> requests = actors.roots().stream().map(this::findRequest).toList();
    return Stream.of(List.of(0, 1), List.of(1, 0))
        .filter(
            order -> {
              Event answered = requests.get(order.get(0));
              Event next = requests.get(order.get(1));
              return (mayFollowResponse(next, answered)
                      && !recording.followsByValues(answered, next))
                  || continuesWorkflow(
                      actors.roots().get(order.get(1)), actors.roots().get(order.get(0)));
            })
        .toList();
  }

  /**
   * Whether the request that causes {@code later}, through any number of messages, carries a value
   * that was issued by the request that causes {@code earlier}.
   */
  private boolean continuesWorkflow(Event later, Event earlier) {
    Event answered = findFirstPublisher(earlier);
    Event next = findFirstPublisher(later);
    return Stream.of(answered, next).allMatch(Events::isHttpExchange)
        && mayFollowResponse(next, answered)
        && !Collections.disjoint(
            recording.findIssuedValues(answered).keySet(), HttpFields.parseRequest(next).values());
  }

  private Event findFirstPublisher(Event root) {
    List<Event> roots = recording.listPublishers(root);
    return roots.get(roots.size() - 1);
  }

  private boolean canHaveIssueOrder(ActorSet actors, Event first, Event second) {
    return Stream.of(first, second)
            .allMatch(
                event -> recording.findRoot(event).filter(actors.roots()::contains).isPresent())
        && !(isAwaited(first) && isAwaited(second));
  }

  /** Returns the root entry of the publisher of {@code root}, or else {@code root}. */
  private Event findRequest(Event root) {
    return recording.findPublish(root).flatMap(recording::findRoot).orElse(root);
  }

  private static boolean mayFollowResponse(Event next, Event answered) {
    return !next.equals(answered)
        && Stream.of(answered, next).noneMatch(request -> request.operation().response().isEmpty())
        && !Events.isCertainlyBefore(
            next.position().startMicros(), next, answered.position().endMicros(), answered);
  }

  /** Whether the client got its response only after {@code event}. */
  private boolean isAwaited(Event event) {
    return !event.task().detached()
        && recording
            .findRoot(event)
            .filter(root -> Events.isHttpExchange(root) && !endsBefore(root, event))
            .isPresent();
  }

  /**
   * Two tasks that a handler starts and does not wait for are like two messages. A task that looks
   * for what its parent goes on to write is like a message that is published too early. A read that
   * follows the start of a write may expect its result. Such an order is established only where
   * production reversed it, because a deliberate delay may be what enforces it.
   */
  private Optional<BranchOrder> orderBranches(StepPath branch, Event first, Event second) {
    Event inside = first.getPath().isInside(branch) ? first : second;
    Event outside = inside.equals(first) ? second : first;
    Optional<Event> call = findCall(inside, branch.depth());
    if (call.filter(each -> each.operation().completion() != Completion.REPLIED).isPresent()) {
      // A retry may come first, but a compensation must follow the step that it undoes.
      boolean retried =
          findCall(outside, branch.depth())
              .map(Events::describeRoute)
              .equals(call.map(Events::describeRoute));
      return retried || !Events.isWrite(inside)
          ? Optional.empty()
          : Optional.of(new BranchOrder(List.of(0, 1), endsBefore(outside, inside)));
    }
    if (Events.isWrite(inside) && !Events.isWrite(outside)) {
      return Optional.of(
          new BranchOrder(List.of(0, 1), !isJoined(inside, branch) && endsBefore(outside, inside)));
    }
    boolean siblings =
        outside.getPath().depth() > branch.depth()
            && findCall(outside, branch.depth()).stream()
                .allMatch(
                    other ->
                        call.map(Events::describeRoute)
                            .equals(Optional.of(Events.describeRoute(other))));
    if (!siblings) {
      return Events.isWrite(inside)
          ? Optional.empty()
          : Optional.of(new BranchOrder(List.of(1, 0), Events.findsNothing(inside)));
    }
    boolean outlivesResponse =
        recording
            .streamEnclosingEntries(inside)
            .filter(
                entry ->
                    entry.getPath().depth() == branch.depth()
                        && !entry.operation().response().isEmpty())
            .anyMatch(entry -> endsBefore(entry, inside));
    return outlivesResponse && inside.site().equals(outside.site())
        ? Optional.of(new BranchOrder(List.of(0, 1), endsBefore(outside, inside)))
        : Optional.empty();
  }

  /** Whether a step outside {@code branch} waits for {@code inside} before its response. */
  private boolean isJoined(Event inside, StepPath branch) {
    Trace trace = recording.getTrace(inside.position().traceId());
    TraceOrder order = new TraceOrder(trace);
    return !inside.task().detached()
        && trace.events().stream()
            .filter(later -> !later.task().detached() && !later.getPath().isInside(branch))
            .anyMatch(later -> order.precedes(inside.position().label(), later.position().label()));
  }

  private static boolean endsBefore(Event first, Event second) {
    return Events.isCertainlyBefore(
        first.position().endMicros(), first, second.position().endMicros(), second);
  }

  /** Finds the call at {@code depth} on the path to {@code event}. A forked task has none. */
  private Optional<Event> findCall(Event event, int depth) {
    return recording
        .findEvent(new EventId(event.position().traceId(), event.getPath().getPrefix(depth)))
        .filter(step -> step.kind() == EventKind.CALL);
  }

  /**
   * Whether the work that the root entry {@code earlier} starts was issued before that of {@code
   * later}.
   */
  boolean isIssuedBefore(Event earlier, Event later) {
    Optional<Event> earlierPublish = recording.findPublish(earlier);
    Optional<Event> laterPublish = recording.findPublish(later);
    if (laterPublish
        .filter(publish -> publish.position().traceId() == earlier.position().traceId())
        .isPresent()) {
      return true;
    }
    if (earlierPublish.isPresent()
        && laterPublish.isPresent()
        && earlierPublish.get().position().traceId() == laterPublish.get().position().traceId()) {
      return earlierPublish
          .get()
          .position()
          .label()
          .precedes(laterPublish.get().position().label());
    }
    if (earlierPublish.isEmpty() && laterPublish.isEmpty() && Events.shareQueue(earlier, later)) {
      // The publisher is unwatched, so the queue's order is the only record of the issue order.
      return !Events.shareMessage(earlier, later)
          && Events.isCertainlyBefore(
              earlier.position().startMicros(), earlier, later.position().startMicros(), later);
    }
    Event answered = findRequest(earlier);
    Event next = findRequest(later);
    if (!mayFollowResponse(next, answered)) {
      return false;
    }
    if (answered.position().endMicros() > next.position().startMicros()) {
      // A client sends its next request within less than the clock error between two machines.
      boolean publishedInReverse =
          earlierPublish.isPresent()
              && laterPublish.isPresent()
              && Events.BY_START.compare(laterPublish.get(), earlierPublish.get()) < 0;
      return recording.followsByValues(next, answered) && !publishedInReverse;
    }
    return Events.isCertainlyBefore(
            answered.position().endMicros(), answered, next.position().startMicros(), next)
        || earlierPublish.isPresent()
        || laterPublish.isPresent()
        || !recording.followsByValues(answered, next);
  }
}
