package io.raceproof.protocol.cluster;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * What production has gone on to do with the ids in the reply to one outside call. It outlives the
 * collectors' logs.
 *
 * @param callId identifies the outside call within its candidate
 * @param routeHash equal for calls that may be duplicates of each other
 * @param routes of the later calls that name one of those ids, sorted
 * @param searchedMicros the batches that collectors received before this time have been searched
 * @param hasGap whether some were deleted or lost before their search, or a possible caller has
 *     omitted events, so that {@code routes} may lack one
 * @param complete whether no further batch can add a route
 * @param repliedMicros the end of the outside call, from which {@code max_staleness} counts
 * @param sibling whether the call is that of a further request, which the search was not given
 */
public record LaterCalls(
    long callId,
    long routeHash,
    List<String> routes,
    long searchedMicros,
    boolean hasGap,
    boolean complete,
    long repliedMicros,
    boolean sibling) {
  public static final String GAP_REASON =
      "a later call may have offset one of the effects, and the collectors no longer hold or never received the calls of that time; the next occurrence will show it";

  public LaterCalls(
      long callId,
      long routeHash,
      List<String> routes,
      long searchedMicros,
      boolean hasGap,
      boolean complete) {
    this(callId, routeHash, routes, searchedMicros, hasGap, complete, 0, /* sibling= */ false);
  }

  public static String describeOffset(String route) {
    return "production went on to call " + route + " for only one of the effects";
  }

  /** Finds a route that has followed only some of the calls to one route, as a refund does. */
  public static Optional<String> findOffsettingRoute(List<LaterCalls> results) {
    return results.stream().collect(Collectors.groupingBy(LaterCalls::routeHash)).values().stream()
        .flatMap(duplicates -> findRouteOfSome(duplicates).stream())
        .min(Comparator.naturalOrder());
  }

  /** Finds nothing if a pair and its siblings have kept two effects without such a route. */
  public static Optional<String> findRouteOfSome(List<LaterCalls> duplicates) {
    Predicate<String> followsSome =
        route -> !duplicates.stream().allMatch(calls -> calls.routes.contains(route));
    List<LaterCalls> own = duplicates.stream().filter(calls -> !calls.sibling).toList();
    long keptCount =
        duplicates.stream().filter(calls -> calls.routes.stream().noneMatch(followsSome)).count();
    return own.size() == 2 && keptCount >= 2
        ? Optional.empty()
        : own.stream()
            .flatMap(calls -> calls.routes.stream())
            .filter(followsSome)
            .sorted()
            .findFirst();
  }

  public LaterCalls withGap() {
    return new LaterCalls(
        callId,
        routeHash,
        routes,
        searchedMicros,
        /* hasGap= */ true,
        complete,
        repliedMicros,
        sibling);
  }

  public LaterCalls asSibling() {
    return new LaterCalls(
        callId,
        routeHash,
        routes,
        searchedMicros,
        hasGap,
        complete,
        repliedMicros,
        /* sibling= */ true);
  }

  public LaterCalls withCompletion(boolean value) {
    return new LaterCalls(
        callId, routeHash, routes, searchedMicros, hasGap, value, repliedMicros, sibling);
  }
}
