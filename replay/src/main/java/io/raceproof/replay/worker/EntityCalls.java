package io.raceproof.replay.worker;

import io.raceproof.oracle.outcome.Tokens;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.KeyPattern;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.replay.plan.Events;
import io.raceproof.replay.plan.HttpFields;
import io.raceproof.replay.plan.OutsideCauses;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Assigns the later calls that name the entity of duplicate effects, such as a refund of an order,
 * to those effects. The first such call of a route counts for the first effect, and so on. A route
 * that follows fewer times than the effect thus follows only some of them.
 *
 * @param calls the effects that may be duplicates of each other
 */
record EntityCalls(Candidate candidate, List<Event> calls) {
  private static final Pattern WORD = Pattern.compile("[\\w-]{2,}+");

  /** Lists the words of the request of {@code call} that hold an id of the contested key. */
  List<String> listEntityIds(Event call) {
    Set<String> keyIds =
        candidate.traces().stream()
            .flatMap(trace -> trace.events().stream())
            .flatMap(event -> event.accesses().stream())
            .filter(access -> access.resource().hashKey() == candidate.witness().keyHash())
            .limit(1)
            .flatMap(access -> collectIds(access.resource().key()).stream())
            .collect(Collectors.toSet());
    return streamWords(call)
        .filter(word -> !Collections.disjoint(Tokens.collectWords(word), keyIds))
        .distinct()
        .sorted()
        .toList();
  }

  /** Returns the words of {@code key} that its pattern replaces. */
  static Set<String> collectIds(String key) {
    Set<String> ids = new HashSet<>(Tokens.collectWords(key));
    ids.removeAll(Tokens.collectWords(KeyPattern.inferPattern(key)));
    return ids;
  }

  /**
   * Lists the calls like {@code call} that name {@code id}, those of the witness's traces first.
   */
  List<Event> listDuplicates(Event call, String id) {
    Set<Long> sideIds =
        Set.copyOf(
            List.of(candidate.witness().first().traceId(), candidate.witness().second().traceId()));
    return calls.stream()
        .filter(other -> Events.describeRoute(other).equals(Events.describeRoute(call)))
        .filter(other -> streamWords(other).anyMatch(id::equals))
        .sorted(
            Comparator.comparing((Event other) -> !sideIds.contains(other.position().traceId()))
                .thenComparing(Events.BY_START))
        .toList();
  }

  /**
   * Selects the routes of {@code laterCalls} that count for {@code call}, one of {@code
   * duplicates}. A call of the race's own requests, or one that names a single effect, is not
   * assigned.
   */
  static List<String> selectRoutes(Event call, List<Event> duplicates, List<Event> laterCalls) {
    Set<Long> ownTraceIds =
        duplicates.stream().map(effect -> effect.position().traceId()).collect(Collectors.toSet());
    Set<String> replyIds =
        duplicates.stream()
            .flatMap(effect -> OutsideCauses.listReplyIds(effect).stream())
            .collect(Collectors.toSet());
    List<String> routes =
        laterCalls.stream()
            .filter(later -> !ownTraceIds.contains(later.position().traceId()))
            .filter(later -> streamWords(later).noneMatch(replyIds::contains))
            .map(Events::describeRoute)
            .filter(route -> !route.equals(Events.describeRoute(call)))
            .toList();
    return routes.stream()
        .filter(route -> Collections.frequency(routes, route) > duplicates.indexOf(call))
        .distinct()
        .toList();
  }

  private static Stream<String> streamWords(Event call) {
    return HttpFields.parseRequest(call).values().stream()
        .flatMap(value -> WORD.matcher(value).results())
        .map(MatchResult::group);
  }
}
