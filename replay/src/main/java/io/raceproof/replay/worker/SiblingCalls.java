package io.raceproof.replay.worker;

import io.raceproof.oracle.comparison.Inputs;
import io.raceproof.protocol.cluster.OperationSource;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.LinkIds;
import io.raceproof.protocol.http.RecordedResponse;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.protocol.witness.OperationQuery;
import io.raceproof.protocol.witness.Witness;
import io.raceproof.replay.plan.Events;
import io.raceproof.replay.plan.HttpFields;
import io.raceproof.replay.plan.OutsideCauses;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Finds the effects of further requests that took part in a race, such as the third charge after a
 * triple click. Without them, the refunds of two duplicates would look like two captures.
 */
record SiblingCalls(OperationSource operations, Candidate candidate) {
  /** How long after the last of a candidate's calls a sibling may start. */
  private static final long MAX_DELAY_MICROS = 10_000_000;

  /**
   * Lists the accepted calls of overlapping requests that have the route and the common arguments
   * of {@code duplicates}, and a receipt of their own. Those arguments must hold the contested
   * key's id.
   */
  List<Event> listSiblings(List<Event> duplicates, boolean searchesLogs) throws IOException {
    Event first = duplicates.get(0);
    Map<String, String> arguments = new HashMap<>(HttpFields.parseRequest(first));
    duplicates.forEach(
        call -> arguments.entrySet().retainAll(HttpFields.parseRequest(call).entrySet()));
    Optional<String> entityId = findEntityId(arguments);
    if (duplicates.size() < 2 || entityId.isEmpty()) {
      return List.of();
    }
    Witness witness = candidate.witness();
    long lastMicros =
        duplicates.stream().mapToLong(call -> call.position().endMicros()).max().orElseThrow();
    List<Event> found =
        candidate.traces().stream()
            .flatMap(trace -> trace.events().stream())
            .filter(LinkIds::isOutsideWrite)
            .collect(Collectors.toCollection(ArrayList::new));
    if (searchesLogs) {
      OperationPages.readAllPages(
          operations,
          OperationQuery.ofCallsWithId(first, entityId.get(), witness.startMicros()),
          lastMicros + MAX_DELAY_MICROS,
          found);
    }
    Set<String> knownIds = new HashSet<>();
    duplicates.forEach(call -> knownIds.addAll(OutsideCauses.listReplyIds(call)));
    List<Event> siblings = new ArrayList<>();
    for (Event call : found.stream().sorted(Events.BY_START).toList()) {
      if (duplicates.stream()
              .noneMatch(other -> other.position().traceId() == call.position().traceId())
          && call.position().traceStartMicros() <= witness.endMicros()
          && call.position().startMicros() >= witness.startMicros()
          && isAccepted(call)
          && Events.describeRoute(call).equals(Events.describeRoute(first))
          && HttpFields.parseRequest(call).entrySet().containsAll(arguments.entrySet())
          && knownIds.addAll(OutsideCauses.listReplyIds(call))) {
        siblings.add(call);
      }
    }
    return siblings;
  }

  private Optional<String> findEntityId(Map<String, String> arguments) {
    return candidate.traces().stream()
        .flatMap(trace -> trace.events().stream())
        .flatMap(event -> event.accesses().stream())
        .filter(access -> access.resource().hashKey() == candidate.witness().keyHash())
        .limit(1)
        .flatMap(access -> Inputs.collectVariableWords(access.resource().key()).stream())
        .flatMap(
            word ->
                arguments.values().stream()
                    .filter(value -> Inputs.collectVariableWords(value).contains(word)))
        .filter(value -> value.matches("[\\w-]+"))
        .max(Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder()));
  }

  private static boolean isAccepted(Event call) {
    return call.operation().completion() == Completion.REPLIED
        && RecordedResponse.decode(call.operation().response()).status() / 100 == 2;
  }
}
