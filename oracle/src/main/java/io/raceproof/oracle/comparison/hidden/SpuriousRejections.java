package io.raceproof.oracle.comparison.hidden;

import io.raceproof.oracle.comparison.Comparison;
import io.raceproof.oracle.comparison.cause.Violation;
import io.raceproof.oracle.outcome.Leaf;
import io.raceproof.oracle.outcome.Messages;
import io.raceproof.oracle.outcome.Observation;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Finds a request that is rejected only if it overlaps another, by a status that is no abort. A
 * reference may omit a request that loses a conflict, because its client can send it again.
 */
record SpuriousRejections(Comparison raw) {
  /**
   * RFC 9110 defines these as statements about the client or the resource: unauthorized, forbidden,
   * not found and gone. gRPC has codes for the first three.
   */
  private static final Set<String> FINAL_STATUSES =
      Set.of(
          "HTTP 401",
          "HTTP 403",
          "HTTP 404",
          "HTTP 410",
          "grpc-status 16",
          "grpc-status 7",
          "grpc-status 5");

  private static final Pattern SUCCESS = Pattern.compile("HTTP [23]\\d\\d|grpc-status 0");

  Optional<Violation> findViolation() {
    return raw.streamActors()
        .flatMap(
            actor ->
                findStatus(raw.getSuspect(), actor)
                    .filter(FINAL_STATUSES::contains)
                    .filter(
                        status ->
                            raw.streamFullRuns()
                                .allMatch(
                                    serial ->
                                        findStatus(serial, actor)
                                            .filter(SUCCESS.asMatchPredicate())
                                            .isPresent()))
                    .stream())
        .findFirst()
        .map(
            status ->
                Violation.of(
                    raw,
                    Violation.Kind.SPURIOUS_REJECTION,
                    List.of(),
                    "a client gets "
                        + status
                        + " for a request that succeeds in every serial order"));
  }

  /** The status of gRPC follows that of its HTTP response. */
  private static Optional<String> findStatus(Observation run, int actor) {
    return run.getBehavior(actor).findRoot().stream()
        .flatMap(root -> Messages.listResults(root).stream())
        .filter(leaf -> leaf.field().endsWith("status"))
        .map(Leaf::value)
        .reduce((http, grpc) -> grpc);
  }
}
