package io.raceproof.replay.plan;

import io.raceproof.protocol.config.Dependency;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventId;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.ValueSummary;
import io.raceproof.stores.api.StoreDrivers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The order that the world outside the sandbox may have imposed: whatever went out to it before
 * something came in from it must do so in a suspect schedule too.
 *
 * <p>A stubbed service is outside even if it is watched, because it may hold a lock in memory.
 */
public final class OutsideOrder {
  private static final Pattern ID_TOKEN = Pattern.compile("[A-Za-z]*+\\d[A-Za-z0-9]*+");

  private final Map<EventId, List<Edge>> edgesByInput = new HashMap<>();
  private final ReplayPlan plan;
  private final Consumers consumers;

  private final boolean keepsUnlikelyEdges;

  public OutsideOrder(ReplayPlan plan) {
    this(plan, /* keepsUnlikelyEdges= */ true);
  }

  /**
   * Returns the order without the edges that only the clocks' uncertainty or a write in flight
   * allows, unless the clocks' readings support them and, for a request's start, the values read. A
   * proof must keep those edges, but a refutation must not rest on them.
   */
  public static OutsideOrder ofLikelyEdges(ReplayPlan plan) {
    return new OutsideOrder(plan, /* keepsUnlikelyEdges= */ false);
  }

  /** Whether this order has an edge that {@code other} lacks. */
  public boolean isStricterThan(OutsideOrder other) {
    return edgesByInput.entrySet().stream()
        .anyMatch(
            edges ->
                !other
                    .edgesByInput
                    .getOrDefault(edges.getKey(), List.of())
                    .containsAll(edges.getValue()));
  }

  private OutsideOrder(ReplayPlan plan, boolean keepsUnlikelyEdges) {
    this.plan = plan;
    this.keepsUnlikelyEdges = keepsUnlikelyEdges;
    consumers = new Consumers(plan.recording());
    if (plan.liveSet().getScope().entersSubtrees()) {
      return;
    }
    for (int receiver = 0; receiver < plan.actors().size(); receiver++) {
      for (int sender = 0; sender < plan.actors().size(); sender++) {
        if (sender != receiver) {
          addEdges(sender, receiver);
        }
      }
    }
    List<Event> roots = plan.actors().listEntries().stream().sorted(Events.BY_START).toList();
    for (int laterIndex = 1; laterIndex < roots.size(); laterIndex++) {
      for (Event earlier : roots.subList(0, laterIndex)) {
        removeOpposingEdges(earlier, roots.get(laterIndex));
      }
    }
  }

  /**
   * Returns what must happen before the recorded root entry starts, or the recorded call or read is
   * answered.
   */
  public List<Edge> listEdges(Event input) {
    return edgesByInput.getOrDefault(input.getId(), List.of());
  }

  public boolean isEmpty() {
    return edgesByInput.values().stream().allMatch(List::isEmpty);
  }

  /**
   * Whether two actors can only run one after the other, in an order that does not reverse their
   * issue order and runs neither before its cause.
   */
  public boolean rulesOutHarm() {
    List<Integer> issueOrder = plan.issueOrder();
    return Stream.of(List.of(0, 1), List.of(1, 0))
        .filter(order -> issueOrder.isEmpty() || order.equals(issueOrder))
        .anyMatch(
            order ->
                ordersAllConflicts(order.get(0), order.get(1))
                    && new OutsideCauses(plan).allowsOrder(order));
  }

  /**
   * Whether every access of {@code sender} must precede every conflicting access of {@code
   * receiver}.
   */
  public boolean ordersAllConflicts(int sender, int receiver) {
    List<Event> received = plan.eventsByActor().get(receiver);
    return plan.eventsByActor().get(sender).stream()
        .allMatch(
            early ->
                received.stream()
                    .filter(late -> Events.conflict(early, late))
                    .allMatch(late -> isCertainlyOrdered(early, late, received)));
  }

  /** Lists the stubbed calls whose replies keep the order of two accesses that may conflict. */
  List<Event> listOrderingCalls() {
    List<Event> coupled = plan.liveSet().listAnchors(plan.contested(), /* withCoupled= */ true);
    return plan.eventsByActor().stream()
        .flatMap(
            received ->
                received.stream()
                    .filter(input -> input.kind() == EventKind.CALL)
                    .filter(
                        input ->
                            listEdges(input).stream()
                                .anyMatch(edge -> ordersConflict(edge, input, received, coupled))))
        .toList();
  }

  private boolean ordersConflict(
      Edge edge, Event input, List<Event> received, List<Event> coupled) {
    List<Event> earlier =
        coupled.stream()
            .filter(plan.eventsByActor().get(edge.sender)::contains)
            .filter(
                early -> isInOtherTrace(early, edge.output) || precedesOutput(early, edge.output))
            .toList();
    return coupled.stream()
        .filter(received::contains)
        .filter(late -> isInOtherTrace(input, late) || Events.precedes(input, late))
        .anyMatch(late -> earlier.stream().anyMatch(early -> Events.conflict(early, late)));
  }

  /** Labels do not order a publisher's steps and those of its deliveries. */
  private static boolean isInOtherTrace(Event first, Event second) {
    return first.position().traceId() != second.position().traceId();
  }

  /**
   * Whether a certain edge leads from {@code early} to an input in {@code received} that precedes
   * {@code late}.
   */
  private boolean isCertainlyOrdered(Event early, Event late, List<Event> received) {
    Event firstStatement = findFirstStatement(late, received);
    return received.stream()
        .filter(input -> Events.precedes(input, firstStatement))
        .flatMap(input -> listEdges(input).stream())
        .anyMatch(
            edge ->
                (edge.certain || isResponse(edge.output)) && precedesOutput(early, edge.output));
  }

  /**
   * A commit has the accesses of its transaction's writes, which selected their rows earlier.
   * Returns the first statement that may be such a write, or else {@code command}.
   */
  private static Event findFirstStatement(Event command, List<Event> actorEvents) {
    return actorEvents.stream()
        .filter(
            statement ->
                statement.kind() == EventKind.COMMAND
                    && statement.accesses().isEmpty()
                    && statement.operation().protocol().isDatabase()
                    && statement.operation().protocol() == command.operation().protocol()
                    && statement.origin().equals(command.origin())
                    && Events.isWrite(command)
                    && Events.precedes(statement, command))
        .min(Events.BY_START)
        .orElse(command);
  }

  private static boolean precedesOutput(Event event, Event output) {
    return output.kind() == EventKind.ENTRY
        ? event.position().traceId() == output.position().traceId()
            && event.getPath().isInside(output.getPath().getParent())
            && !event.task().detached()
            && event.position().endMicros() <= output.position().endMicros()
        : event.equals(output) || Events.precedes(event, output);
  }

  private void addEdges(int sender, int receiver) {
    List<Event> sent =
        plan.eventsByActor().get(sender).stream().filter(plan.liveSet()::contains).toList();
    List<Event> received =
        plan.eventsByActor().get(receiver).stream().filter(plan.liveSet()::contains).toList();
    for (Event input : received) {
      boolean reply =
          (isOutsideCall(input) || awaitsElement(input) || discoversContestedKey(input, received))
              && input.operation().completion() == Completion.REPLIED;
      boolean outside = reply || plan.actors().listEntries().contains(input) || isEntryPoint(input);
      for (Event output : sent) {
        // A delivery inside an actor follows its publish, and waits only for a consumer.
        if (!outside && !consumers.mayFollowHandover(output, input)) {
          continue;
        }
        findEdge(sender, output, input, reply)
            .filter(edge -> edge.certain || !isDisproved(output, sent, input, received))
            .ifPresent(
                edge ->
                    edgesByInput.computeIfAbsent(input.getId(), id -> new ArrayList<>()).add(edge));
      }
    }
  }

  /** {@code input} is a root entry, unless it is a {@code reply}. */
  private Optional<Edge> findEdge(int sender, Event output, Event input, boolean reply) {
    if (!reply
        && (plan.recording().findPublish(input).equals(Optional.of(output))
            || isDeliveredBefore(output, input))) {
      return Optional.of(new Edge(sender, output, true));
    }
    Event cause =
        reply || consumers.mayFollowHandover(output, input) ? input : findOutsideCause(input);
    long startMicros =
        isEntryPoint(input) ? input.position().startMicros() : cause.position().traceStartMicros();
    long inputMicros = reply ? input.position().endMicros() : startMicros;
    long doneMicros =
        output.kind() == EventKind.COMMAND
            ? output.position().endMicros()
            : getOutputMicros(output);
    if (!isOutput(output)
        || (!keepsUnlikelyEdges
            && (reply
                ? inputMicros < getOutputMicros(output)
                : !isLikelyBefore(doneMicros, output, inputMicros, cause, input)))
        || Events.isCertainlyBefore(inputMicros, cause, getOutputMicros(output), output)) {
      return Optional.empty();
    }
    return Optional.of(
        new Edge(sender, output, Events.isCertainlyBefore(doneMicros, output, inputMicros, cause)));
  }

  /**
   * Within their uncertainty, the clocks' readings order an output and a request's start only if
   * the values read agree.
   */
  private boolean isLikelyBefore(
      long outputMicros, Event output, long inputMicros, Event cause, Event input) {
    return Events.isCertainlyBefore(outputMicros, output, inputMicros, cause)
        || (outputMicros <= inputMicros
            && (cause.getUncertaintyMicros(output) == 0
                || plan.recording().followsByValues(input, output)));
  }

  /** Whoever supplies the element of a blocking read decides when its actor goes on. */
  private static boolean awaitsElement(Event event) {
    return event.kind() == EventKind.COMMAND
        && Events.isWrite(event)
        && StoreDrivers.findStoreDriver(event.operation().protocol())
            .filter(driver -> driver.isBlockingRead(event))
            .isPresent();
  }

  /**
   * Clock uncertainty can leave edges in both directions, and a schedule must then break one. The
   * direction that stays is the issue order, or else the one in which a client may have waited for
   * a response, or else that of the values read, or else that of the clocks.
   */
  private void removeOpposingEdges(Event earlier, Event later) {
    if (!mayFollowOutput(earlier, later) || !mayFollowOutput(later, earlier)) {
      return;
    }
    if (!plan.issueOrder().isEmpty()) {
      List<Event> issued = plan.issueOrder().stream().map(plan.actors().roots()::get).toList();
      removeUncertainEdges(issued.get(1), issued.get(0));
      return;
    }
    boolean reversed =
        mayFollowResponse(earlier, later) == mayFollowResponse(later, earlier)
            ? plan.recording().followsByValues(earlier, later)
            : mayFollowResponse(earlier, later);
    removeUncertainEdges(reversed ? earlier : later, reversed ? later : earlier);
  }

  private boolean mayFollowOutput(Event root, Event otherRoot) {
    return listEdges(root).stream()
        .anyMatch(edge -> edge.output.position().traceId() == otherRoot.position().traceId());
  }

  private boolean mayFollowResponse(Event root, Event otherRoot) {
    return isResponse(otherRoot)
        && listEdges(root).stream().anyMatch(edge -> edge.output.equals(otherRoot));
  }

  private void removeUncertainEdges(Event senderRoot, Event receiverRoot) {
    edgesByInput.forEach(
        (input, edges) ->
            edges.removeIf(
                edge ->
                    !edge.certain
                        && input.traceId() == receiverRoot.position().traceId()
                        && edge.output.position().traceId() == senderRoot.position().traceId()));
  }

  /**
   * Whether {@code read} may be how its actor learns of the contested key, as a job lists the due
   * accounts. Its result then comes from outside, through whichever request wrote it.
   */
  private boolean discoversContestedKey(Event read, List<Event> actorEvents) {
    Predicate<Event> contested =
        event ->
            event.accesses().stream()
                .anyMatch(access -> access.resource().overlaps(plan.contested()));
    if (read.kind() != EventKind.COMMAND
        || read.accesses().stream().noneMatch(access -> access.type() == AccessType.READ)
        || !actorEvents.stream()
            .filter(contested)
            .allMatch(access -> Events.precedes(read, access))) {
      return false;
    }
    String result = read.operation().response().toUtf8();
    return plan.recording()
        .getTrace(read.position().traceId())
        .findRootEntry()
        .map(Event::operation)
        .filter(
            root ->
                root.protocol() == Protocol.JOB
                    || ID_TOKEN
                        .matcher(plan.contested().key())
                        .results()
                        .map(MatchResult::group)
                        .filter(id -> !isQueriedBy(read, id))
                        .anyMatch(
                            id -> result.contains(id) && !root.request().toUtf8().contains(id)))
        .isPresent();
  }

  /** An actor knows an id that it queries, even if its request has the id in another encoding. */
  private static boolean isQueriedBy(Event read, String id) {
    return ID_TOKEN
        .matcher(read.operation().request().toUtf8())
        .results()
        .anyMatch(token -> token.group().equals(id));
  }

  private boolean isDeliveredBefore(Event first, Event second) {
    return Events.isDelivery(first)
        && (Events.shareQueue(first, second) || consumers.hasPriority(first, second))
        && Events.BY_START
                .thenComparing(event -> event.position().traceId())
                .compare(findOutsideCause(first), findOutsideCause(second))
            < 0;
  }

  /**
   * A watched publisher's message comes from outside only as far as that publisher's request did.
   */
  private Event findOutsideCause(Event root) {
    return plan.recording().findPublish(root).orElse(root);
  }

  /**
   * Whether a read after {@code input} saw the value from before a write that precedes {@code
   * output}.
   */
  private boolean isDisproved(Event output, List<Event> sent, Event input, List<Event> received) {
    List<Event> reads = received.stream().filter(read -> Events.precedes(input, read)).toList();
    return sent.stream()
        .filter(write -> precedesOutput(write, output))
        .anyMatch(
            write ->
                isOvertaken(write, reads)
                    || streamReplacedValues(write, sent)
                        .anyMatch(
                            seen ->
                                reads.stream()
                                    .filter(read -> hasSeen(read, seen))
                                    .anyMatch(read -> !mayFollowRestoration(read, write, seen))));
  }

  /** Whether one of {@code reads} ran before {@code write}, whose replaced value may be unknown. */
  private boolean isOvertaken(Event write, List<Event> reads) {
    return Events.isWrite(write)
        && reads.stream()
            .flatMap(read -> OvertakenWrite.streamPairs(plan, write, read))
            .anyMatch(
                pair ->
                    pair.isCertain(plan.recording()) || (!keepsUnlikelyEdges && pair.isLikely()));
  }

  /**
   * Returns the accesses in {@code sent} that saw a value which {@code write} replaced permanently.
   */
  private static Stream<Access> streamReplacedValues(Event write, List<Event> sent) {
    return write.accesses().stream()
        .filter(
            access -> access.type().isWrite() && access.after().kind() != ValueSummary.Kind.UNKNOWN)
        .flatMap(written -> streamAccessesUpTo(write, sent, written.resource()))
        .filter(
            seen ->
                seen.before().kind() != ValueSummary.Kind.UNKNOWN && !restoresValue(sent, seen));
  }

  private static Stream<Access> streamAccessesUpTo(
      Event last, List<Event> events, Resource resource) {
    return events.stream()
        .filter(event -> event.equals(last) || Events.precedes(event, last))
        .flatMap(event -> event.accesses().stream())
        .filter(access -> access.resource().equals(resource));
  }

  private static boolean hasSeen(Event read, Access seen) {
    return read.accesses().stream()
        .anyMatch(
            access ->
                access.resource().equals(seen.resource()) && access.before().equals(seen.before()));
  }

  /**
   * Whether the value of {@code seen} may have returned between {@code write} and {@code read}. If
   * the clocks order the two, it has, as by an expiry or an unrecorded writer.
   */
  private boolean mayFollowRestoration(Event read, Event write, Access seen) {
    long writeMicros = write.position().endMicros();
    return Events.isCertainlyBefore(writeMicros, write, read.position().startMicros(), read)
        || restoresValue(
            plan.recording()
                .streamEvents()
                .filter(
                    other ->
                        other.position().startMicros() >= writeMicros
                            && other.position().endMicros() <= read.position().startMicros())
                .toList(),
            seen);
  }

  /** A lock is absent both before and after its holder runs, so seeing it absent proves nothing. */
  private static boolean restoresValue(List<Event> events, Access seen) {
    return events.stream()
        .flatMap(event -> event.accesses().stream())
        .anyMatch(
            write ->
                write.type().isWrite()
                    && write.resource().overlaps(seen.resource())
                    && (write.after().equals(seen.before())
                        || write.after().kind() == ValueSummary.Kind.UNKNOWN));
  }

  private boolean isOutput(Event event) {
    return switch (event.kind()) {
      case ENTRY -> isResponse(event);
      case CALL -> isOutsideCall(event);
      case COMMAND -> Events.isPublish(event) || Events.isWrite(event);
      case VALUES, JOIN -> false;
    };
  }

  private boolean isEntryPoint(Event event) {
    return plan.recording().getEntryPoints().isEntryPoint(event);
  }

  private boolean isResponse(Event event) {
    return event.kind() == EventKind.ENTRY
        && (event.getPath().depth() == 1 || isEntryPoint(event))
        && !event.operation().response().isEmpty();
  }

  private static long getOutputMicros(Event output) {
    return output.kind() == EventKind.ENTRY
        ? output.position().endMicros()
        : output.position().startMicros();
  }

  private boolean isOutsideCall(Event event) {
    return event.kind() == EventKind.CALL
        && plan.liveSet().isOutside(event)
        && Events.findDependencyKind(event, plan.declarations()) != Dependency.Kind.QUERY;
  }

  /**
   * An output of the actor {@code sender} that must come first.
   *
   * @param certain false if only clock uncertainty allows that it came first in production
   */
  public record Edge(int sender, Event output, boolean certain) {}
}
