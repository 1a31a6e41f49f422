package io.raceproof.stores.sql.server;

import io.raceproof.protocol.event.Position;
import io.raceproof.stores.api.RecordedTimes;
import io.raceproof.stores.sql.model.SqlRequest;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;

/** Decides from recorded times which writes a statement saw. */
final class Timeline {
  private final List<BoundStatement> statements;
  private final IdentityHashMap<BoundStatement, Optional<Position>> commits =
      new IdentityHashMap<>();

  Timeline(List<BoundStatement> statements) {
    this.statements = statements;
  }

  Visibility getVisibility(BoundStatement write, BoundStatement reader) {
    if (write.isInSameTransaction(reader) || write.event().getId().equals(reader.event().getId())) {
      return statements.indexOf(write) < statements.indexOf(reader)
          ? Visibility.VISIBLE
          : Visibility.HIDDEN;
    }
    Optional<Position> commit = commits.computeIfAbsent(write, this::findCommit);
    Position read = findSnapshotStatement(reader).event().position();
    if (commit.isEmpty() || commit.get().startMicros() >= read.endMicros()) {
      return Visibility.HIDDEN;
    }
    return commit.get().endMicros() <= read.startMicros()
        ? Visibility.VISIBLE
        : Visibility.UNCERTAIN;
  }

  /** Returns the statement at which the state that {@code reader} sees was fixed. */
  BoundStatement findSnapshotStatement(BoundStatement reader) {
    return reader.readsSnapshot()
        ? statements.stream()
            .filter(earlier -> earlier.isInSameTransaction(reader) && earlier.readsSnapshot())
            .findFirst()
            .orElse(reader)
        : reader;
  }

  /**
   * Whether {@code reader}, of another trace, may follow the next insert into the same table by the
   * trace of {@code deletion}.
   */
  boolean mayFollowRelease(BoundStatement reader, BoundStatement deletion) {
    long traceId = deletion.event().position().traceId();
    return reader.event().position().traceId() != traceId
        && statements.stream()
            .skip(statements.indexOf(deletion))
            .filter(
                next ->
                    next.event().position().traceId() == traceId
                        && next.getModel().kind().isInsert()
                        && !next.scans().isEmpty()
                        && next.getTarget().table().equals(deletion.getTarget().table()))
            .anyMatch(
                insert ->
                    RecordedTimes.getLatestEndMicros(reader.event(), insert.event())
                        >= insert.event().position().startMicros());
  }

  private Optional<Position> findCommit(BoundStatement write) {
    return write.requestKind() == SqlRequest.Kind.AUTOCOMMIT
        ? Optional.of(write.event().position())
        : statements.stream()
            .filter(
                end ->
                    end.requestKind() == SqlRequest.Kind.COMMIT
                        && end.isInSameTransaction(write)
                        && !end.getResult().isError())
            .map(end -> end.event().position())
            .findFirst();
  }

  enum Visibility {
    HIDDEN,
    /** The commit overlapped the read. */
    UNCERTAIN,
    VISIBLE
  }
}
