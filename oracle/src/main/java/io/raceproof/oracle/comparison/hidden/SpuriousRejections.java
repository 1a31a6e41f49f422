package io.raceproof.oracle.comparison.hidden;

import io.raceproof.oracle.comparison.Comparison;
import io.raceproof.oracle.comparison.cause.Violation;
import io.raceproof.oracle.outcome.Messages;
import io.raceproof.oracle.outcome.Observation;
import io.raceproof.protocol.http.RecordedResponse;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Finds a request that is rejected only if it overlaps another, by a status that is no abort. A
 * reference may omit a request that loses a conflict, because its client can send it again.
 */
record SpuriousRejections(Comparison raw) {
  /**
   * RFC 9110 defines these as statements about the client or the resource: unauthorized, forbidden,
   * not found and gone.
   */
  private static final Set<Integer> FINAL_STATUSES = Set.of(401, 403, 404, 410);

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
                                            .filter(other -> other < 400)
                                            .isPresent()))
                    .stream())
        .findFirst()
        .map(
            status ->
                Violation.of(
                    raw,
                    Violation.Kind.SPURIOUS_REJECTION,
                    List.of(),
                    "a client gets status "
                        + status
                        + " for a request that succeeds in every serial order"));
  }

  private static Optional<Integer> findStatus(Observation run, int actor) {
    return run.getBehavior(actor)
        .findRoot()
        .flatMap(Messages::decodeResponse)
        .map(RecordedResponse::status);
  }
}
