package io.raceproof.protocol.cluster;

import java.util.List;
import java.util.Optional;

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
 */
public record LaterCalls(
    long callId,
    long routeHash,
    List<String> routes,
    long searchedMicros,
    boolean hasGap,
    boolean complete) {
  public static final String GAP_REASON =
      "a later call may have offset one of the effects, and the collectors no longer hold or never received the calls of that time; the next occurrence will show it";

  public static String describeOffset(String route) {
    return "production went on to call " + route + " for only one of the effects";
  }

  /** Finds a route that has followed only some of {@code results}, as a refund does. */
  public static Optional<String> findOffsettingRoute(List<LaterCalls> results) {
    return results.stream()
        .flatMap(calls -> calls.routes.stream())
        .filter(route -> !results.stream().allMatch(calls -> calls.routes.contains(route)))
        .sorted()
        .findFirst();
  }

  public LaterCalls withGap() {
    return new LaterCalls(callId, routeHash, routes, searchedMicros, /* hasGap= */ true, complete);
  }
}
