package io.raceproof.stores.sql.server;

import static java.util.Objects.requireNonNull;

import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.EventId;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.ValueSummary;
import io.raceproof.stores.api.GeneratedKeys;
import io.raceproof.stores.sql.model.Condition;
import io.raceproof.stores.sql.model.SqlClassifier;
import io.raceproof.stores.sql.model.SqlResult;
import io.raceproof.stores.sql.model.SqlValue;
import io.raceproof.stores.sql.model.StatementModel.Assignment;
import io.raceproof.stores.sql.model.StatementModel.Kind;
import io.raceproof.stores.sql.model.TableScan;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Derives the exact accesses of one finished run from the schema and the rows before and after it.
 * A row has the key of its snapshot entry, with columns as fields. A query also reads its
 * predicate, to which an insert of a matching row appends.
 */
final class AccessResolver {
  private static final int MAX_ROWS_PER_READ = 16;
  private final Database database;
  private final Map<Table, TableChange> changes;

  /** The column sets by which the recording looks up rows. They are the same in each run. */
  private final Map<Table, Set<Set<String>>> lookupColumns = new HashMap<>();

  /** The columns that the recording compares by their LOWER or UPPER. */
  private final Set<Map.Entry<Table, String>> foldedColumns = new HashSet<>();

  private final Map<Table, List<Row>> unattributedRows = new HashMap<>();

  /** The rows that the run inserted and deleted. */
  private final Map<Table, List<Row>> transientRows = new HashMap<>();

  private final Set<Table> rewrittenTables = new HashSet<>();

  AccessResolver(
      Database database, Map<Table, TableChange> changes, List<BoundStatement> recorded) {
    this.database = database;
    this.changes = changes;
    changes.forEach(
        (table, change) -> unattributedRows.put(table, new ArrayList<>(change.listInsertedRows())));
    recorded.forEach(statement -> statement.listReadScans().forEach(this::addLookup));
  }

  private void addLookup(BoundScan scan) {
    lookupColumns
        .computeIfAbsent(scan.table(), unused -> new LinkedHashSet<>())
        .add(getPredicate(scan).cells().keySet());
    scan.listLookups().stream()
        .filter(Condition::ignoresCase)
        .forEach(lookup -> foldedColumns.add(Map.entry(scan.table(), lookup.column())));
  }

  /** A predicate on exactly the row key keeps its case, because it is also a row's key. */
  private String formatPredicateKey(Table table, Row predicate) {
    return table.formatPredicateKey(
        predicate.cells().keySet().equals(Set.copyOf(table.getRowKey()))
            ? predicate
            : predicate.mapCells(
                (column, value) ->
                    foldedColumns.contains(Map.entry(table, column))
                        ? value.toLowerCase()
                        : value));
  }

  /**
   * Returns the accesses of each event. A read of a transaction's snapshot belongs to the event
   * that fixed the snapshot.
   */
  Map<EventId, Set<Access>> resolveAccesses(List<BoundStatement> run) {
    Timeline timeline = new Timeline(run);
    run.stream()
        .filter(
            write ->
                !write.scans().isEmpty()
                    && (write.getModel().kind() == Kind.DELETE
                        || !write.getModel().assignments().isEmpty()))
        .forEach(write -> rewrittenTables.add(write.getTarget().table()));
    Map<EventId, Set<Access>> accesses = new HashMap<>();
    Function<BoundStatement, Set<Access>> getAccesses =
        statement ->
            accesses.computeIfAbsent(statement.event().getId(), unused -> new LinkedHashSet<>());
    // Inserts are resolved first, so that every other statement knows the transient rows.
    IdentityHashMap<BoundStatement, Set<Access>> inserts = new IdentityHashMap<>();
    run.stream()
        .filter(
            insert ->
                insert.getModel().kind().isInsert()
                    && !insert.scans().isEmpty()
                    && insert.execution().isSettledBy(insert.requestKind()))
        .forEach(insert -> inserts.put(insert, resolveWrite(insert)));
    for (BoundStatement statement : run) {
      for (BoundScan scan : statement.scans()) {
        Set<Access> own = getAccesses.apply(statement);
        if (scan.scan().role() == TableScan.Role.TARGET) {
          if (statement.execution().isSettledBy(statement.requestKind())) {
            own.addAll(
                inserts.containsKey(statement) ? inserts.get(statement) : resolveWrite(statement));
          } else if (!statement.getModel().kind().isInsert() && !isUniqueLookup(scan)) {
            // The statement selects its rows now, although its writes wait for the commit.
            own.add(
                createAccess(
                    formatPredicateKey(scan.table(), getPredicate(scan)), AccessType.READ));
          }
        } else if (statement.requestKind().executesStatements()
            && !statement.getResult().isError()) {
          addReads(
              scan,
              statement.getResult(),
              getAccesses.apply(timeline.findSnapshotStatement(statement)));
        }
      }
    }
    return accesses;
  }

  private void addReads(BoundScan scan, SqlResult result, Set<Access> accesses) {
    Table table = scan.table();
    TableChange change = getChange(table);
    ValueSummary value = SqlClassifier.summarizeResult(result);
    List<String> rowKeys =
        Stream.concat(streamChangedRows(table), change.before().stream())
            .filter(scan::identifies)
            .map(table::formatRowKey)
            .distinct()
            .limit(MAX_ROWS_PER_READ)
            .toList();
    String predicateKey = formatPredicateKey(table, getPredicate(scan));
    if (!rowKeys.contains(predicateKey) || table.getRowKey().isEmpty()) {
      accesses.add(
          new Access(database.createResource(predicateKey, ""), AccessType.READ, value, value));
      scan.scan().valueColumns().stream()
          .filter(table::hasColumn)
          .sorted()
          .forEach(
              column ->
                  accesses.add(
                      new Access(
                          createCell(table, predicateKey, column), AccessType.READ, value, value)));
    }
    // The predicate stands for a row that the run only inserts, and is the better name for it.
    Set<String> coveredKeys =
        rewrittenTables.contains(table)
                || !lookupColumns
                    .getOrDefault(table, Set.of())
                    .contains(getPredicate(scan).cells().keySet())
            ? Set.of()
            : change.listInsertedRows().stream()
                .map(table::formatRowKey)
                .filter(key -> !key.equals(predicateKey))
                .collect(Collectors.toSet());
    for (String key : rowKeys) {
      if (!coveredKeys.contains(key)) {
        table.listColumnNames().stream()
            .filter(column -> scan.scan().readsColumn(column) || table.getRowKey().contains(column))
            .forEach(
                column ->
                    accesses.add(
                        new Access(createCell(table, key, column), AccessType.READ, value, value)));
      }
    }
  }

  private Set<Access> resolveWrite(BoundStatement write) {
    Set<Access> accesses = new LinkedHashSet<>();
    AccessType type = write.execution().classifyWrite(write.requestKind());
    if (write.getModel().kind().isInsert()) {
      write.listInsertedRows().forEach(row -> addInsert(write, row, type, accesses));
    } else {
      listTargetKeys(write, type).forEach(key -> addRowWrite(write, key, type, accesses));
      BoundScan target = write.getTarget();
      if (!isUniqueLookup(target)) {
        // The statement also changes whichever matching rows another request inserts first.
        addRowWrite(
            write, formatPredicateKey(target.table(), getPredicate(target)), type, accesses);
      }
    }
    return accesses;
  }

  private List<String> listTargetKeys(BoundStatement write, AccessType type) {
    BoundScan target = write.getTarget();
    Table table = target.table();
    TableChange change = getChange(table);
    List<String> changedKeys =
        streamChangedRows(table)
            .filter(target::identifies)
            .map(table::formatRowKey)
            .distinct()
            .toList();
    List<String> keys =
        Stream.concat(
                changedKeys.stream(),
                change.before().stream().filter(target::identifies).map(table::formatRowKey))
            .distinct()
            .toList();
    if (keys.isEmpty()) {
      return List.of(formatPredicateKey(table, getPredicate(target)));
    }
    boolean ambiguous =
        keys.size() > (type == AccessType.FAILED_CLAIM ? 1 : write.getResult().updateCount());
    return ambiguous && !changedKeys.isEmpty() ? changedKeys : keys;
  }

  private void addRowWrite(
      BoundStatement write, String key, AccessType type, Set<Access> accesses) {
    if (write.getModel().assignments().isEmpty()) {
      accesses.add(createAccess(key, type));
    }
    for (Assignment assignment : write.getModel().assignments()) {
      Resource cell = createCell(write.getTarget().table(), key, assignment.column());
      accesses.add(
          new Access(
              cell,
              type == AccessType.FAILED_CLAIM
                  ? type
                  : write.execution().classifyAssignment(assignment),
              ValueSummary.UNKNOWN,
              ValueSummary.UNKNOWN));
    }
  }

  private void addInsert(
      BoundStatement insert, Row supplied, AccessType type, Set<Access> accesses) {
    Table table = insert.getTarget().table();
    TableChange change = getChange(table);
    List<Row> candidates = requireNonNull(unattributedRows.get(table));
    // The server rounds times and amounts, so the stored row is the most similar one.
    Optional<Row> stored =
        Stream.concat(change.after().stream(), change.before().stream())
            .filter(row -> table.isSameRow(supplied, row))
            .findFirst()
            .or(
                () ->
                    type == AccessType.FAILED_CLAIM
                        ? Optional.empty()
                        : candidates.stream()
                            .filter(row -> !row.contradicts(supplied.selectIdentifiers()))
                            .max(Comparator.comparingLong(row -> countEqualCells(row, supplied))));
    if (type != AccessType.FAILED_CLAIM) {
      stored.ifPresent(candidates::remove);
    }
    Row row =
        stored.orElseGet(
            () ->
                type == AccessType.FAILED_CLAIM
                    ? supplied
                    : supplied.withDefaults(createDeletedKey(table)));
    if (stored.isEmpty() && type != AccessType.FAILED_CLAIM) {
      transientRows.computeIfAbsent(table, unused -> new ArrayList<>()).add(row);
    }
    if (row.hasValues(table.getRowKey())) {
      addRowWrite(insert, table.formatRowKey(row), type, accesses);
      if (insert.getModel().kind() == Kind.UPSERT
          && type != AccessType.FAILED_CLAIM
          && change.listInsertedRows().contains(row)) {
        accesses.add(createAccess(table.formatRowKey(row), AccessType.APPEND));
      }
    } else if (type == AccessType.FAILED_CLAIM) {
      accesses.add(createAccess(table.formatPredicateKey(Row.EMPTY), type));
    }
    Row cells = supplied.withDefaults(row);
    for (Set<String> columns : lookupColumns.getOrDefault(table, Set.of())) {
      if (cells.hasValues(columns) && !columns.equals(Set.copyOf(table.getRowKey()))) {
        accesses.add(
            createAccess(
                formatPredicateKey(table, cells.selectColumns(columns)),
                type == AccessType.FAILED_CLAIM ? type : AccessType.APPEND));
      }
    }
  }

  /** Stands for the generated key of a row that the run inserted and deleted. */
  private static Row createDeletedKey(Table table) {
    return new Row(
        table.getRowKey().stream()
            .collect(
                Collectors.toMap(
                    column -> column, column -> SqlValue.ofNumber(GeneratedKeys.roundUp(0)))));
  }

  private static boolean isUniqueLookup(BoundScan scan) {
    return scan.table().uniqueKeys().stream().anyMatch(scan.getEqualities()::hasValues);
  }

  private static Row getPredicate(BoundScan scan) {
    return scan.getEqualities()
        .selectColumns(scan.listLookups().stream().map(Condition::column).toList());
  }

  private static long countEqualCells(Row row, Row other) {
    return other.cells().keySet().stream()
        .filter(column -> row.getValue(column).isSameAs(other.getValue(column)))
        .count();
  }

  private Stream<Row> streamChangedRows(Table table) {
    return Stream.concat(
        getChange(table).streamChangedVersions(),
        transientRows.getOrDefault(table, List.of()).stream());
  }

  private TableChange getChange(Table table) {
    return requireNonNull(changes.get(table));
  }

  /** A table without a key is one resource without fields. */
  private Resource createCell(Table table, String key, String column) {
    return database.createResource(key, table.getRowKey().isEmpty() ? "" : column);
  }

  private Access createAccess(String key, AccessType type) {
    return new Access(
        database.createResource(key, ""), type, ValueSummary.UNKNOWN, ValueSummary.UNKNOWN);
  }
}
