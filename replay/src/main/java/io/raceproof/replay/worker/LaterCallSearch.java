package io.raceproof.replay.worker;

import io.raceproof.protocol.cluster.LaterCalls;
import io.raceproof.protocol.cluster.OperationSource;
import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.LinkIds;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.protocol.witness.OperationQuery;
import io.raceproof.replay.plan.Events;
import io.raceproof.replay.plan.OutsideCauses;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/**
 * Searches the collectors' logs for the calls within {@code maxStaleness} that name an id from the
 * reply to one of a candidate's outside calls. Each search continues the previous one.
 */
public record LaterCallSearch(
    OperationSource operations, Candidate candidate, Duration maxStaleness) {
  /** Each id costs a lookup. */
  private static final int MAX_ID_COUNT = 3;

  private static final int MAX_CALL_COUNT = 16;

  /** Lists the outside calls that a replay may find to be duplicates of each other. */
  public List<Event> listPossibleDuplicates() {
    List<Event> calls =
        candidate.traces().stream()
            .flatMap(trace -> trace.events().stream())
            .filter(event -> event.kind() == EventKind.CALL && Events.isHttpExchange(event))
            .filter(call -> LinkIds.findUnansweredRequest(call).isPresent())
            .filter(call -> !OutsideCauses.listReplyIds(call).isEmpty())
            .toList();
    return calls.size() < 2 ? List.of() : calls.stream().limit(MAX_CALL_COUNT).toList();
  }

  /**
   * Returns one result for each of {@code calls}.
   *
   * @param complete whether every batch up to the end of {@code maxStaleness} has arrived
   */
  public List<LaterCalls> searchCalls(List<Event> calls, List<LaterCalls> known, boolean complete)
      throws IOException {
    List<LaterCalls> results = new ArrayList<>();
    for (Event call : calls) {
      long startMicros = call.position().startMicros();
      long callId = Hashing.combineHashes(call.position().traceId(), startMicros);
      LaterCalls previous =
          known.stream()
              .filter(result -> result.callId() == callId)
              .findFirst()
              .orElse(
                  new LaterCalls(
                      callId,
                      Hashing.hashText(Events.describeRoute(call)),
                      List.of(),
                      startMicros,
                      false,
                      false));
      results.add(previous.complete() ? previous : continueSearch(call, previous, complete));
    }
    return results;
  }

  private LaterCalls continueSearch(Event call, LaterCalls previous, boolean complete)
      throws IOException {
    List<String> ids = OutsideCauses.listReplyIds(call).stream().limit(MAX_ID_COUNT).toList();
    if (ids.isEmpty()) {
      return previous;
    }
    long deadlineMicros =
        candidate.witness().endMicros() + TimeUnit.MICROSECONDS.convert(maxStaleness);
    long searchedMicros = operations.readLogRange().nowMicros();
    Set<String> routes = new TreeSet<>(previous.routes());
    for (String id : ids) {
      operations.findOperations(OperationQuery.ofCallsWithId(call, id), deadlineMicros).stream()
          .filter(later -> Events.BY_START.compare(call, later) < 0)
          .map(later -> Events.describeRoute(later).replace(id, "{}"))
          .forEach(routes::add);
    }
    // A log may delete batches during the lookups.
    boolean missedBatches =
        previous.searchedMicros() < deadlineMicros
            && previous.searchedMicros() <= operations.readLogRange().deletedThroughMicros();
    return new LaterCalls(
        previous.callId(),
        previous.routeHash(),
        List.copyOf(routes),
        searchedMicros,
        previous.hasGap() || missedBatches,
        complete);
  }
}
