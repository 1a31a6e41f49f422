package io.raceproof.stores.sql.server;

import io.raceproof.stores.sql.model.StatementModel;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Finds the statements of a run that depend on rows which their results do not show. A lock or a
 * constraint on a row that the seed lacks does nothing, and raises no error.
 */
record HiddenRows(Database database, RecordedState state, RowKnowledge knowledge) {
  private static final Pattern CALL = Pattern.compile("(\\w+)[\"`]? ?\\(");

  /** Finds a table of which a routine or trigger of {@code statement} uses unknown values. */
  Optional<Table> findStoredCodeTable(BoundStatement statement) {
    StoredCode code = database.getStoredCode();
    Set<String> words =
        new HashSet<>(
            code.collectWords(
                StoredCode.Kind.ROUTINE,
                CALL.matcher(statement.execution().statement().template())
                    .results()
                    .flatMap(call -> StoredCode.splitWords(call.group(1)).stream())
                    .collect(Collectors.toSet())));
    if (statement.getModel().kind().isWrite()
        && !statement.scans().isEmpty()
        && statement.getResult().updateCount() != 0) {
      words.addAll(
          code.collectWords(StoredCode.Kind.TRIGGER, Set.of(statement.getTarget().table().name())));
    }
    return database.getTables().stream()
        .filter(table -> words.contains(table.name()) && !areColumnsKnown(table, words))
        .findFirst();
  }

  /** A table without rows is known only if the recording has a complete result of it. */
  private boolean areColumnsKnown(Table table, Set<String> columns) {
    List<RowHistory> rows = state.listSeedRows(table);
    if (rows.isEmpty()) {
      return !database.getBaseline(table).isEmpty() || state.hasCompleteScan(table);
    }
    List<String> used = table.listColumnNames().stream().filter(columns::contains).toList();
    return rows.stream()
        .map(row -> SeedBuilder.getKnownCells(row, database))
        .allMatch(row -> used.stream().allMatch(column -> row.getValue(column).isKnown()));
  }

  /**
   * Finds a table in which {@code statement} may see other rows than its session did. The sandbox's
   * user bypasses policies, and no recording shows whose rows a session saw.
   */
  Optional<Table> findPolicyTable(BoundStatement statement) {
    return statement.listReadScans().stream()
        .filter(scan -> !scan.splitAlternatives().stream().allMatch(this::ignoresPolicies))
        .map(BoundScan::table)
        .findFirst();
  }

  /** Whether the filter selects the same rows for every session that sees any. */
  private boolean ignoresPolicies(BoundScan scan) {
    Table table = scan.table();
    StoredCode code = database.getStoredCode();
    Set<String> words = code.collectWords(StoredCode.Kind.POLICY, Set.of(table.name()));
    Row lookup = scan.getEqualities();
    return table.uniqueKeys().stream().anyMatch(lookup::hasValues)
        || lookup.hasValues(table.listColumnNames().stream().filter(words::contains).toList());
  }

  /**
   * Whether {@code query} locks no row, although it did in production and no actor explains that.
   */
  boolean missesLockedRow(BoundStatement query) {
    List<Table> tables = query.scans().stream().map(BoundScan::table).toList();
    List<BoundStatement> recorded =
        knowledge
            .streamRepetitions(query)
            .filter(other -> other.execution().statement().equals(query.execution().statement()))
            .toList();
    return query.getModel().kind() == StatementModel.Kind.SELECT
        && query.getModel().traits().contains(StatementModel.Trait.LOCKING)
        && query.getResult().rows().isEmpty()
        && !query.getResult().isError()
        && !recorded.isEmpty()
        && recorded.stream().noneMatch(other -> other.getResult().rows().isEmpty())
        && tables.stream().allMatch(table -> knowledge.streamWrites(table).findAny().isEmpty())
        && !isExplainedByAnotherActor(query, tables);
  }

  /** The other actor may insert the row later in the run, or hold it while the query skips it. */
  private boolean isExplainedByAnotherActor(BoundStatement query, List<Table> tables) {
    return tables.stream().flatMap(state::streamRows).anyMatch(row -> !row.isPreexisting())
        || (query.getModel().limit() != null
            && !query.getModel().limit().getValue(query.execution().statement()).isKnown());
  }
}
