package io.raceproof.stores.sql.server;

import io.raceproof.stores.api.GeneratedKeys;
import io.raceproof.stores.api.Placeholder;
import io.raceproof.stores.sql.model.SqlValue;
import io.raceproof.stores.sql.model.StatementModel.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** What the recording, the baseline and a run's writes so far reveal of a database's rows. */
final class RowKnowledge {
  private static final int MIN_RANDOM_VALUE_LENGTH = 6;

  private final Database database;
  private final RecordedState state;
  private final List<BoundStatement> recorded;
  private final List<BoundStatement> earlierWrites = new ArrayList<>();

  RowKnowledge(Database database, RecordedState state, List<BoundStatement> recorded) {
    this.database = database;
    this.state = state;
    this.recorded = recorded;
  }

  void addWrite(BoundStatement write) {
    earlierWrites.add(write);
  }

  List<BoundStatement> getWrites() {
    return earlierWrites;
  }

  /**
   * Whether {@code query} checks that a newly drawn value is unused. In the recording, it found
   * nothing for another value, which was then inserted. Secure random values differ in a replay.
   */
  boolean isUniquenessProbe(BoundStatement query) {
    if (query.getModel().kind() != Kind.SELECT
        || query.scans().size() != 1
        || query.getTarget().listLookups().size() != 1) {
      return false;
    }
    List<String> column = List.of(query.getTarget().listLookups().get(0).column());
    SqlValue value = query.getTarget().getEqualities().getValue(column.get(0));
    return value.text().length() >= MIN_RANDOM_VALUE_LENGTH
        && recorded.stream()
            .noneMatch(
                other ->
                    other.execution().statement().values().contains(value)
                        || other.getResult().rows().stream().anyMatch(row -> row.contains(value)))
        && streamRepetitions(query)
            .filter(RowKnowledge::foundNothing)
            .map(other -> other.getTarget().getEqualities().selectColumns(column))
            .anyMatch(
                probed ->
                    state
                        .streamRows(query.getTarget().table())
                        .anyMatch(
                            row -> !row.isPreexisting() && row.getInitialRow().includes(probed)));
  }

  static boolean foundNothing(BoundStatement query) {
    return query.getResult().rows().stream()
        .flatMap(List::stream)
        .allMatch(cell -> query.getModel().isAggregate() && cell.toKeyText().equals("0"));
  }

  boolean areRowsKnown(BoundScan scan) {
    Table table = scan.table();
    Row lookup = scan.getEqualities();
    return state.isComplete(scan)
        || lookup.cells().values().stream()
            .anyMatch(value -> GeneratedKeys.isGenerated(value.text()))
        || !database.getBaseline(table).isEmpty()
        || table.foreignKeys().stream().anyMatch(key -> referencesNewRow(key, lookup))
        || Stream.concat(
                state.streamRows(table).map(RowHistory::getInitialRow),
                streamWrites(table).flatMap(write -> write.listInsertedRows().stream()))
            .anyMatch(row -> table.isSameRow(lookup, row));
  }

  /** Only the run itself can have given children to a row that it inserted. */
  private boolean referencesNewRow(Table.ForeignKey key, Row child) {
    return child.hasValues(key.columns())
        && earlierWrites.stream()
            .filter(
                write ->
                    write.getModel().kind() == Kind.INSERT
                        && write.getTarget().table().name().equals(key.parentTable()))
            .flatMap(write -> write.listInsertedRows().stream())
            .anyMatch(row -> row.includes(key.getParentCells(child)));
  }

  record UnknownCell(RowHistory row, String column) {}

  /**
   * Returns empty for a cell that no experiment can clear: one that the requests overwrote and read
   * is a state of the race itself, unless it is a time that the server supplies.
   */
  Optional<Placeholder> createPlaceholder(UnknownCell cell) {
    Table table = cell.row.getTable();
    boolean contested =
        cell.row.isAssigned(cell.column::equals)
            && !cell.row.isServerTimestamp(cell.column)
            && state.getReplayedStatements().stream()
                .flatMap(statement -> statement.listReadScans().stream())
                .anyMatch(
                    scan -> scan.table().equals(table) && scan.scan().returnsColumn(cell.column));
    return contested ? Optional.empty() : proposeAlternatives(cell);
  }

  /** Returns empty for a cell whose row has no key by which to replace it. */
  Optional<Placeholder> proposeAlternatives(UnknownCell cell) {
    Table table = cell.row.getTable();
    if (table.getRowKey().isEmpty()) {
      return Optional.empty();
    }
    Stream<SqlValue> recordedValues =
        table.isUnique(cell.column)
            ? Stream.empty()
            : state
                .streamRows(table)
                .flatMap(RowHistory::streamVersions)
                .map(row -> row.getValue(cell.column))
                .filter(value -> value.isKnown() && !value.isNull())
                .limit(1);
    return Optional.of(
        new Placeholder(
            database.createResource(table.formatRowKey(cell.row.getStoredRow()), cell.column),
            Stream.concat(
                    recordedValues, Placeholders.proposeVariants(table.getColumn(cell.column)))
                .map(SqlValue::text)
                .distinct()
                .toList()));
  }

  List<UnknownCell> listUnknownCells(BoundScan scan, Predicate<String> isUsed) {
    List<UnknownCell> cells = new ArrayList<>();
    for (RowHistory row : state.listSeedRows(scan.table())) {
      Row known = SeedBuilder.getKnownCells(row, database);
      if (scan.identifies(known.withDefaults(row.getPlaceholders()))
          && scan.mayMatch(known)
          && !isStillExcluded(row, scan)) {
        for (String column : scan.table().listColumnNames()) {
          if (isUsed.test(column)
              && !known.getValue(column).isKnown()
              && !wasOverwritten(scan.table(), known, column)) {
            cells.add(new UnknownCell(row, column));
          }
        }
      }
    }
    return cells;
  }

  /**
   * Whether {@code row} failed {@code scan} in the seed, and no write of the run can have made it
   * pass.
   */
  private boolean isStillExcluded(RowHistory row, BoundScan scan) {
    return row.isExcludedFrom(scan)
        && streamWrites(scan.table())
            .filter(write -> write.getTarget().identifies(row.getSeedRow()))
            .filter(
                write ->
                    scan.scan().filterColumns().stream().anyMatch(write.getModel()::assignsColumn))
            .noneMatch(write -> scan.mayMatch(write.getAssignedCells()));
  }

  private boolean wasOverwritten(Table table, Row row, String column) {
    return streamWrites(table).anyMatch(write -> write.replacesCell(row, column));
  }

  boolean isReadInRecording(Table table, String column) {
    return recorded.stream()
        .flatMap(statement -> statement.listReadScans().stream())
        .anyMatch(
            scan ->
                scan.table().equals(table)
                    && (scan.scan().filterColumns().contains(column)
                        || scan.scan().valueColumns().contains(column)));
  }

  Stream<BoundStatement> streamWrites(Table table) {
    return earlierWrites.stream().filter(write -> write.getTarget().table().equals(table));
  }

  Stream<BoundStatement> streamRepetitions(BoundStatement statement) {
    return recorded.stream()
        .filter(
            other ->
                other
                    .execution()
                    .statement()
                    .template()
                    .equals(statement.execution().statement().template()));
  }
}
