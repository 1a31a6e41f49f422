package io.raceproof.stores.sql.server;

import io.raceproof.stores.api.StateSample;
import io.raceproof.stores.api.UnknownRead;
import io.raceproof.stores.sql.model.SqlRequest;
import io.raceproof.stores.sql.model.StatementModel;
import io.raceproof.stores.sql.model.StatementModel.Kind;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds pairs of autocommit writes whose subqueries each read what the other changes. A replay runs
 * such a statement as one step, but a server takes its snapshot before it writes.
 */
record SubqueryConflicts(Database database) {
  List<UnknownRead> listReads(List<BoundStatement> run) {
    List<BoundStatement> writes =
        run.stream().filter(SubqueryConflicts::hasUnlockedSubquery).toList();
    List<UnknownRead> reads = new ArrayList<>();
    for (int index = 0; index < writes.size(); index++) {
      BoundStatement later = writes.get(index);
      for (BoundStatement earlier : writes.subList(0, index)) {
        if (!earlier.event().getId().equals(later.event().getId())
            && earlier.getResult().hasAffectedRows()
            && mayChangeSubquery(earlier, later)
            && mayChangeSubquery(later, earlier)
            && !conflictOnRow(earlier, later)) {
          reads.add(createRead(earlier, later));
        }
      }
    }
    return reads;
  }

  /** InnoDB locks the rows of a write's subquery from REPEATABLE READ on. */
  private static boolean hasUnlockedSubquery(BoundStatement statement) {
    String serializingLevels =
        statement.session().server().product().equals("postgresql")
            ? "(?i)serializable"
            : "(?i)serializable|repeatable.read";
    return statement.requestKind() == SqlRequest.Kind.AUTOCOMMIT
        && statement.getModel().kind().isWrite()
        && statement.scans().size() > 1
        && !statement.getModel().traits().contains(StatementModel.Trait.LOCKING)
        && statement.session().server().settings().stream()
            .noneMatch(setting -> setting.value().matches(serializingLevels));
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
        && (model.kind() == Kind.DELETE
            || target.conditions().stream()
                .anyMatch(condition -> model.assignsColumn(condition.column())));
  }

  private UnknownRead createRead(BoundStatement earlier, BoundStatement later) {
    return new UnknownRead(
        later.event().getId(),
        database.createResource(later.getTarget().table().formatPredicateKey(Row.EMPTY), ""),
        /* incidental= */ true,
        "The subquery of `"
            + later.execution().statement().template()
            + "` can miss the write of a concurrent statement, but a replay runs each autocommit statement as one step",
        "run the statement in an explicit transaction, which a replay can interleave, or guard it with a unique key",
        List.of(),
        "",
        /* mayBeNew= */ false,
        StateSample.NONE,
        earlier.event().getId());
  }
}
