package io.raceproof.replay.worker;

import io.raceproof.protocol.cluster.LaterCalls;
import io.raceproof.protocol.cluster.OperationSource;
import io.raceproof.protocol.cluster.ServiceLoss;
import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.config.Dependency;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.DestinationIds;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.KeyPattern;
import io.raceproof.protocol.event.LinkIds;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.http.RecordedResponse;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.protocol.witness.OperationQuery;
import io.raceproof.replay.plan.Events;
import io.raceproof.replay.plan.OutsideCauses;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Searches the collectors' logs for the calls within {@code max_staleness} that name an id from the
 * reply to one of a candidate's outside calls, or the {@link EntityCalls entity} of several. Each
 * search continues the previous one.
 */
public record LaterCallSearch(
    OperationSource operations, Candidate candidate, Declarations declarations) {
  /** Each id costs a lookup. A refund may name any, so further ones leave a gap. */
  private static final int MAX_ID_COUNT = 16;

  private static final int MAX_CALL_COUNT = 16;

  /** Lists the outside calls that a replay may find to be duplicates of each other. */
  public List<Event> listPossibleDuplicates() {
    EntityCalls entities = new EntityCalls(candidate, List.of());
    List<Event> calls =
        candidate.traces().stream()
            .flatMap(trace -> trace.events().stream())
            .filter(event -> event.kind() == EventKind.CALL && Events.isHttpExchange(event))
            .filter(call -> LinkIds.findRequest(call).isPresent())
            .filter(
                call ->
                    LinkIds.findUnansweredRequest(call).isPresent()
                        || Events.findDependencyKind(call, declarations) == Dependency.Kind.EFFECT)
            .filter(
                call ->
                    !OutsideCauses.listReplyIds(call).isEmpty()
                        || !entities.listEntityIds(call).isEmpty())
            .toList();
    return calls.size() < 2 ? List.of() : calls.stream().limit(MAX_CALL_COUNT).toList();
  }

  /**
   * Returns one result for each of {@code calls}, and for each of their {@link SiblingCalls}.
   *
   * @param complete whether every batch up to the end of {@code max_staleness} has arrived
   * @param losses of that time
   */
  public List<LaterCalls> searchCalls(
      List<Event> calls, List<LaterCalls> known, boolean complete, List<ServiceLoss> losses)
      throws IOException {
    Map<String, List<Event>> callsByRoute =
        calls.stream()
            .collect(
                Collectors.groupingBy(
                    Events::describeRoute, LinkedHashMap::new, Collectors.toList()));
    List<LaterCalls> results = new ArrayList<>();
    for (List<Event> duplicates : callsByRoute.values()) {
      boolean searched = true;
      for (Event call : duplicates) {
        LaterCalls previous = findResult(known, call);
        searched &= previous.complete();
        LaterCalls result = continueSearch(call, duplicates, previous, complete);
        results.add(mayHideOffset(losses, call) ? result.withGap() : result);
      }
      List<Event> siblings =
          new SiblingCalls(operations, candidate)
              .listSiblings(duplicates, /* searchesLogs= */ !searched);
      for (Event call : siblings) {
        results.add(
            continueSearch(call, duplicates, findResult(known, call), complete).asSibling());
      }
      long routeHash = hashRoute(duplicates.get(0));
      known.stream()
          .filter(result -> result.sibling() && result.routeHash() == routeHash)
          .filter(result -> siblings.stream().noneMatch(call -> hashCall(call) == result.callId()))
          // The logs no longer hold its reply, whose ids a further search would need.
          .map(result -> result.complete() ? result : result.withGap().withCompletion(complete))
          .forEach(results::add);
    }
    return results;
  }

  private static LaterCalls findResult(List<LaterCalls> known, Event call) {
    return known.stream()
        .filter(result -> result.callId() == hashCall(call))
        .findFirst()
        .orElse(
            new LaterCalls(
                hashCall(call),
                hashRoute(call),
                List.of(),
                call.position().startMicros(),
                /* hasGap= */ false,
                /* complete= */ false,
                call.position().endMicros(),
                /* sibling= */ false));
  }

  private static long hashCall(Event call) {
    return Hashing.combineHashes(call.position().traceId(), call.position().startMicros());
  }

  private static long hashRoute(Event call) {
    return Hashing.hashText(Events.describeRoute(call));
  }

  /** An instrumented callee records the offset itself. Otherwise only its caller does. */
  private boolean mayHideOffset(List<ServiceLoss> losses, Event call) {
    if (losses.isEmpty()) {
      return false;
    }
    long repliedMicros = call.position().endMicros();
    String callee = findCallee(call).orElse(null);
    if (callee != null) {
      return losses.stream()
          .anyMatch(
              loss -> loss.service().equals(callee) && loss.lastEventMicros() >= repliedMicros);
    }
    Set<Long> dataIds = listDataIds(call);
    return losses.stream()
        .filter(loss -> loss.lastCallMicros() >= repliedMicros)
        .anyMatch(
            loss ->
                loss.service().equals(call.origin().service())
                    || loss.mayCallTarget(call.operation().target(), dataIds));
  }

  /**
   * Lists the contested pattern, and those patterns and destinations that got an id of the reply.
   */
  private Set<Long> listDataIds(Event call) {
    List<String> replyIds = OutsideCauses.listReplyIds(call);
    Set<Long> dataIds = new HashSet<>(Set.of(candidate.witness().signature().patternId()));
    candidate.findTrace(call.position().traceId()).stream()
        .flatMap(trace -> trace.events().stream())
        .filter(event -> replyIds.stream().anyMatch(event.operation().request().toUtf8()::contains))
        .flatMap(event -> event.accesses().stream())
        .map(access -> access.resource().key())
        .forEach(
            key ->
                dataIds.addAll(
                    List.of(KeyPattern.hashPattern(key), DestinationIds.hashDestination(key))));
    return dataIds;
  }

  private Optional<String> findCallee(Event call) {
    return candidate
        .findTrace(call.position().traceId())
        .flatMap(trace -> trace.findEvent(call.getPath().appendStep(0)))
        .filter(entry -> entry.kind() == EventKind.ENTRY)
        .map(entry -> entry.origin().service());
  }

  private LaterCalls continueSearch(
      Event call, List<Event> duplicates, LaterCalls previous, boolean complete)
      throws IOException {
    if (previous.complete()) {
      return previous;
    }
    // A refund that also names a shared id, such as a merchant's, would seem to follow each call.
    List<String> ids = new ArrayList<>(OutsideCauses.listReplyIds(call));
    duplicates.stream()
        .filter(other -> !other.equals(call))
        .forEach(other -> ids.removeAll(OutsideCauses.listReplyIds(other)));
    long deadlineMicros =
        duplicates.stream()
                .mapToLong(effect -> effect.position().endMicros())
                .reduce(candidate.witness().endMicros(), Math::max)
            + TimeUnit.MICROSECONDS.convert(declarations.maxStaleness());
    EntityCalls entities = new EntityCalls(candidate, duplicates);
    List<String> entityIds =
        entities.listEntityIds(call).stream()
            .filter(id -> duplicates.contains(call) && entities.listDuplicates(call, id).size() > 1)
            .limit(MAX_ID_COUNT)
            .toList();
    if (OutsideCauses.listReplyIds(call).isEmpty() && entityIds.isEmpty()) {
      return previous.withCompletion(complete);
    }
    long searchedMicros = operations.readLogRange().nowMicros();
    Set<String> routes = new TreeSet<>(previous.routes());
    boolean truncated = ids.size() > MAX_ID_COUNT;
    for (String id : truncated ? List.<String>of() : ids) {
      List<Event> found = new ArrayList<>();
      truncated |= !addLaterCalls(call, id, deadlineMicros, found);
      found.stream()
          .filter(later -> !Annotations.isAnnotation(call, id, later))
          .map(later -> Events.describeRoute(later).replace(id, "{}"))
          .forEach(routes::add);
    }
    for (String id : entityIds) {
      List<Event> effects = entities.listDuplicates(call, id);
      List<Event> found = new ArrayList<>();
      truncated |=
          !addLaterCalls(Collections.max(effects, Events.BY_START), id, deadlineMicros, found);
      routes.addAll(EntityCalls.selectRoutes(call, effects, found));
    }
    // A log may delete batches during the lookups.
    boolean missedBatches =
        truncated
            || (previous.searchedMicros() < deadlineMicros
                && previous.searchedMicros() <= operations.readLogRange().deletedThroughMicros())
            || (previous.searchedMicros() == call.position().startMicros() && !isLogged(call));
    return new LaterCalls(
        previous.callId(),
        previous.routeHash(),
        List.copyOf(routes),
        searchedMicros,
        previous.hasGap() || missedBatches,
        complete,
        previous.repliedMicros(),
        previous.sibling());
  }

  /** Adds the calls after {@code call} that name {@code id} and may write. False if too many. */
  private boolean addLaterCalls(Event call, String id, long deadlineMicros, List<Event> laterCalls)
      throws IOException {
    List<Event> found = new ArrayList<>();
    boolean whole = true;
    for (OperationQuery query : listQueries(call, id)) {
      whole &= OperationPages.readAllPages(operations, query, deadlineMicros, found);
    }
    found.stream()
        .filter(later -> Events.BY_START.compare(call, later) < 0)
        .map(later -> redirectTo(call, later))
        .filter(later -> !Events.isReadingCall(later, declarations))
        .filter(later -> !isRefused(later))
        .forEach(laterCalls::add);
    return whole;
  }

  /** A conflict may mean that the offset exists already, and a server's error may follow one. */
  private static boolean isRefused(Event call) {
    if (call.operation().completion() != Completion.REPLIED) {
      return false;
    }
    int status = RecordedResponse.decode(call.operation().response()).status();
    return status / 100 == 4 && status != 409;
  }

  private List<OperationQuery> listQueries(Event call, String id) {
    Stream<OperationQuery> atCallee =
        findCallee(call)
            .map(
                service ->
                    OperationQuery.ofRequestsWithId(service, id, call.position().startMicros()))
            .stream();
    return Stream.concat(Stream.of(OperationQuery.ofCallsWithId(call, id)), atCallee).toList();
  }

  /** A callee records its own address, while routes and declarations have its caller's. */
  private static Event redirectTo(Event call, Event exchange) {
    Operation operation = exchange.operation();
    return exchange.withOperation(
        new Operation(
            operation.protocol(),
            call.operation().target(),
            operation.request(),
            operation.response(),
            operation.completion()));
  }

  /**
   * Whether the logs reach back to {@code call}. Logs that began after a loss of disks have deleted
   * nothing, so their range claims all of the past.
   */
  private boolean isLogged(Event call) throws IOException {
    return operations
        .findOperations(OperationQuery.ofCall(call), call.position().endMicros())
        .stream()
        .anyMatch(logged -> logged.position().startMicros() <= call.position().endMicros());
  }
}
