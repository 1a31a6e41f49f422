package io.raceproof.oracle.comparison.hidden;

import io.raceproof.oracle.Judgment;
import io.raceproof.oracle.comparison.Comparison;
import io.raceproof.oracle.comparison.cause.Violation;
import io.raceproof.oracle.outcome.Cell;
import io.raceproof.oracle.outcome.Leaf;
import io.raceproof.oracle.outcome.Messages;
import io.raceproof.oracle.outcome.Observation;
import io.raceproof.oracle.outcome.StepAccess;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.ValueSummary;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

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

  private static final Pattern REDIRECT = Pattern.compile("HTTP 30[12378]");

  /** These tell a client that it has lost a conflict, or may send its request again. */
  private static final Pattern ABORT =
      Pattern.compile("HTTP (408|409|412|423|425|429|503)|grpc-status (8|10|14)");

  private record Rejection(int actor, String status) {}

  Optional<Violation> findViolation() {
    return streamRejections()
        .map(Rejection::status)
        .filter(FINAL_STATUSES::contains)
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

  /** Finds a rejection that neither its status nor a failed guard shows to be an abort. */
  Optional<Judgment> findDoubt() {
    return streamRejections()
        .filter(
            rejection ->
                !ABORT.matcher(rejection.status).matches() && !hasFailedGuard(rejection.actor))
        .findFirst()
        .map(
            rejection ->
                new Judgment.Undecided(
                    "A client gets "
                        + rejection.status
                        + " for a request that succeeds in every serial order, and no lock or version check explains that",
                    "let the request succeed, or answer a lost conflict with status 409"));
  }

  /** Whether {@code actor} fails to replace a value that it has read, or to take a lock. */
  private boolean hasFailedGuard(int actor) {
    List<StepAccess> accesses = raw.getSuspect().streamAccesses(actor).toList();
    return isRefusedByCounter(accesses, actor)
        || accesses.stream()
            .filter(claim -> claim.getType() == AccessType.FAILED_CLAIM)
            .anyMatch(
                claim ->
                    accesses.stream().anyMatch(read -> readsValueBefore(read, claim))
                        || isLock(claim.getKey(), actor));
  }

  /**
   * Whether the last key of {@code accesses} is a lock whose increment has shown another holder.
   */
  private boolean isRefusedByCounter(List<StepAccess> accesses, int actor) {
    List<StepAccess> tail =
        accesses.stream()
            .dropWhile(
                access -> !access.getKey().equals(accesses.get(accesses.size() - 1).getKey()))
            .toList();
    if (tail.isEmpty() || tail.get(0).getType() != AccessType.INCREMENT) {
      return false;
    }
    StepAccess increment = tail.get(0);
    List<StepAccess> soloWrites = listSoloWrites(increment.getKey(), actor);
    return tail.stream().allMatch(access -> access.getKey().equals(increment.getKey()))
        && soloWrites.size() > 1
        && !soloWrites.get(0).access().after().isKnownEqual(increment.access().after())
        && isUndone(soloWrites.get(0).access(), soloWrites.get(soloWrites.size() - 1).access());
  }

  private static boolean isUndone(Access increment, Access release) {
    return release.type() == AccessType.DELETE
        || (release.after().hasNumber() && release.after().number() == increment.before().number());
  }

  /**
   * A lock's holder writes it to take it, and again to release it. A key that the holder creates
   * and leaves behind is a record.
   */
  private boolean isLock(Resource key, int actor) {
    List<StepAccess> writes = listSoloWrites(key, actor);
    return writes.stream().map(StepAccess::index).distinct().count() > 1
        && (raw.getSeed().streamCells().anyMatch(cell -> isCellOf(cell, key))
            || raw.getSoloRun(actor).listDifferences(raw.getSeed()).stream()
                .noneMatch(cell -> isCellOf(cell, key)));
  }

  private static boolean isCellOf(Cell cell, Resource key) {
    return cell.isState() && cell.getKey().equals(key);
  }

  private List<StepAccess> listSoloWrites(Resource key, int actor) {
    return raw.getSoloRun(actor)
        .streamAccesses(actor)
        .filter(write -> write.isWrite() && write.getKey().equals(key))
        .toList();
  }

  private static boolean readsValueBefore(StepAccess read, StepAccess claim) {
    return read.getType() == AccessType.READ
        && read.index() < claim.index()
        && read.getKey().equals(claim.getKey())
        && read.access().before().kind() != ValueSummary.Kind.ABSENT;
  }

  private Stream<Rejection> streamRejections() {
    return raw.streamActors()
        .filter(
            actor ->
                raw.streamFullRuns()
                    .allMatch(
                        serial ->
                            findStatus(serial, actor)
                                .filter(SUCCESS.asMatchPredicate())
                                .isPresent()))
        .flatMap(
            actor ->
                findStatus(raw.getSuspect(), actor)
                    .filter(
                        status ->
                            !SUCCESS.matcher(status).matches() || isOnlyRedirect(status, actor))
                    .map(status -> new Rejection(actor, status))
                    .stream());
  }

  /** A redirect that no serial order gives may lead to a login page. */
  private boolean isOnlyRedirect(String status, int actor) {
    return REDIRECT.matcher(status).matches()
        && raw.streamFullRuns()
            .noneMatch(
                serial ->
                    findStatus(serial, actor).filter(REDIRECT.asMatchPredicate()).isPresent());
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
