package io.raceproof.stores.sql.server;

import io.raceproof.protocol.event.Event;
import io.raceproof.stores.api.RecordedTimes;
import io.raceproof.stores.api.StateSample;
import io.raceproof.stores.api.UnknownRead;
import io.raceproof.stores.sql.model.SqlRequest;
import io.raceproof.stores.sql.model.StatementModel;
import io.raceproof.stores.sql.model.StatementModel.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Finds pairs of autocommit writes whose subqueries each read what the other changes. A replay runs
 * such a statement as one step, but a server takes its snapshot before it writes.
 *
 * @param overlappedTemplates the statements that a replay runs as two steps instead
 */
record SubqueryConflicts(Database database, Set<String> overlappedTemplates) {
  /** Returns the templates of such pairs that overlapped in production, and both took effect. */
  static Set<String> findOverlappedTemplates(List<BoundStatement> recorded) {
    List<BoundStatement> writes =
        recorded.stream()
            .filter(write -> write.requestKind() == SqlRequest.Kind.AUTOCOMMIT)
            .filter(write -> hasUnlockedSubquery(write) && write.getResult().hasAffectedRows())
            .filter(write -> !locksRows(write))
            .toList();
    return writes.stream()
        .filter(
            write ->
                writes.stream()
                    .anyMatch(
                        other ->
                            overlapInTime(write.event(), other.event())
                                && mayMissEachOther(write, other)))
        .map(write -> write.execution().statement().template())
        .collect(Collectors.toSet());
  }

  List<UnknownRead> listReads(List<BoundStatement> run) {
    List<BoundStatement> writes =
        run.stream()
            .filter(
                write ->
                    write.requestKind() == SqlRequest.Kind.AUTOCOMMIT || hasSeparateCommit(write))
            .filter(SubqueryConflicts::hasUnlockedSubquery)
            .toList();
    List<UnknownRead> reads = new ArrayList<>();
    for (int index = 0; index < writes.size(); index++) {
      BoundStatement later = writes.get(index);
      for (BoundStatement earlier : writes.subList(0, index)) {
        if (!earlier.event().getId().equals(later.event().getId())
            && earlier.getResult().hasAffectedRows()
            && mayMissEachOther(earlier, later)) {
          reads.add(createRead(earlier, later));
        }
      }
    }
    return reads;
  }

  private boolean hasSeparateCommit(BoundStatement write) {
    return write.requestKind() == SqlRequest.Kind.EXECUTE
        && overlappedTemplates.contains(write.execution().statement().template());
  }

  private static boolean overlapInTime(Event first, Event second) {
    return !first.getId().equals(second.getId())
        && RecordedTimes.getLatestEndMicros(first, second) > second.position().startMicros()
        && RecordedTimes.getLatestEndMicros(second, first) > first.position().startMicros();
  }

  private static boolean mayMissEachOther(BoundStatement earlier, BoundStatement later) {
    return mayChangeSubquery(earlier, later)
        && mayChangeSubquery(later, earlier)
        && !conflictOnRow(earlier, later);
  }

  /** InnoDB locks the rows of a write's subquery from REPEATABLE READ on. */
  private static boolean hasUnlockedSubquery(BoundStatement statement) {
    String serializingLevels =
        statement.session().server().product().equals("postgresql")
            ? "(?i)serializable"
            : "(?i)serializable|repeatable.read";
    return statement.getModel().kind().isWrite()
        && statement.scans().size() > 1
        // No row lock covers the row that another statement is about to insert.
        && (statement.getModel().kind().isInsert() || !locksRows(statement))
        && statement.session().server().settings().stream()
            .noneMatch(setting -> setting.value().matches(serializingLevels));
  }

  private static boolean locksRows(BoundStatement statement) {
    return statement.getModel().traits().contains(StatementModel.Trait.LOCKING);
  }

  private static boolean mayChangeSubquery(BoundStatement write, BoundStatement reader) {
    StatementModel model = write.getModel();
    return reader.scans().stream()
        .skip(1)
        .filter(scan -> scan.table().equals(write.getTarget().table()))
        .anyMatch(
            scan ->
                model.kind().isInsert()
                    ? write.listInsertedRows().stream().anyMatch(scan::mayMatch)
                    : scan.mayMatch(write.getTarget().getEqualities().selectIdentifiers())
                        && (model.kind() == Kind.DELETE
                            || model.assignments().stream()
                                .anyMatch(
                                    assignment -> scan.scan().readsColumn(assignment.column()))));
  }

  /**
   * Whether a unique key, or a filter that is evaluated again after a row lock, stops one write.
   */
  private static boolean conflictOnRow(BoundStatement earlier, BoundStatement later) {
    BoundScan target = later.getTarget();
    StatementModel model = later.getModel();
    if (!target.table().equals(earlier.getTarget().table())) {
      return false;
    }
    if (model.kind().isInsert() || earlier.getModel().kind().isInsert()) {
      return model.kind() != Kind.UPSERT
          && earlier.listInsertedRows().stream()
              .anyMatch(
                  row ->
                      later.listInsertedRows().stream()
                          .anyMatch(other -> target.table().isSameRow(row, other)));
    }
    return target.getEqualities().equals(earlier.getTarget().getEqualities())
        && !later.getResult().hasAffectedRows()
        && (earlier.getModel().kind() == Kind.DELETE || failsFilter(earlier, target));
  }

  /**
   * An inequality may still hold after an addition, so only an equality or a known value counts.
   */
  private static boolean failsFilter(BoundStatement write, BoundScan target) {
    return !target.mayMatch(write.getAssignedCells())
        || write.getModel().assignments().stream()
            .filter(assignment -> assignment.mode() != StatementModel.Assignment.Mode.SET)
            .anyMatch(assignment -> target.getEqualities().getValue(assignment.column()).isKnown());
  }

  private UnknownRead createRead(BoundStatement earlier, BoundStatement later) {
    return new UnknownRead(
        later.event().getId(),
        database.createResource(later.getTarget().table().formatPredicateKey(Row.EMPTY), ""),
        /* incidental= */ true,
        "The subquery of `"
            + later.execution().statement().template()
            + "` can miss the write of a concurrent statement, but "
            + (hasSeparateCommit(later)
                ? "the recording does not show the rows that it read"
                : "a replay runs it as one step until two such statements overlap in production"),
        hasSeparateCommit(later)
            ? "guard the statement with a lock or a unique key"
            : "run the statement in an explicit transaction, which a replay can interleave, or guard it with a unique key",
        List.of(),
        "",
        /* mayBeNew= */ false,
        StateSample.NONE,
        earlier.event().getId());
  }
}
