package io.raceproof.stores.sql.server;

import io.raceproof.stores.sql.model.SqlValue;
import io.raceproof.stores.sql.model.StatementModel;
import io.raceproof.stores.sql.model.TableScan;
import io.raceproof.stores.sql.server.Timeline.Visibility;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The rows that a recording shows in one database, and the scans that showed them. */
final class RecordedState {
  private final Timeline timeline;
  private final List<RowHistory> rows = new ArrayList<>();
  private final List<BoundScan> observedScans = new ArrayList<>();
  private final Map<BoundScan, BoundStatement> completeScans = new LinkedHashMap<>();
  private final List<BoundStatement> observedStatements = new ArrayList<>();
  private final List<BoundStatement> replayedStatements = new ArrayList<>();
  private int lastSerialNumber;

  RecordedState(Timeline timeline) {
    this.timeline = timeline;
  }

  Stream<RowHistory> streamRows(Table table) {
    return rows.stream().filter(row -> row.getTable().equals(table));
  }

  List<RowHistory> listSeedRows(Table table) {
    return streamRows(table).filter(RowHistory::isPreexisting).toList();
  }

  /**
   * Notes that the result of {@code statement} is in this state. If it is {@code complete}, no
   * other row passes the filter.
   */
  void addScans(BoundStatement statement, boolean complete) {
    observedStatements.add(statement);
    List<BoundScan> filteringScans = statement.listFilteringScans();
    for (BoundScan scan : statement.scans()) {
      if (scan.scan().role() != TableScan.Role.SUBQUERY) {
        observedScans.add(scan);
        if (complete
            && filteringScans.size() == 1
            && scan.scan().exact()
            && (scan.scan().role() == TableScan.Role.OUTER
                ? !scan.listLookups().isEmpty()
                : filteringScans.contains(scan))) {
          completeScans.putIfAbsent(scan, statement);
        }
      }
    }
  }

  /** Whether an earlier result of the same query is in this state. */
  boolean hasObserved(BoundStatement query) {
    return observedStatements.stream()
        .anyMatch(
            earlier ->
                earlier.getModel().equals(query.getModel())
                    && IntStream.range(0, query.scans().size())
                        .allMatch(
                            index -> earlier.scans().get(index).covers(query.scans().get(index))));
  }

  /** Streams the statements whose results this state must reproduce. Some occur twice. */
  Stream<BoundStatement> streamObservedStatements() {
    return Stream.concat(replayedStatements.stream(), observedStatements.stream());
  }

  void addReplayedStatement(BoundStatement statement) {
    replayedStatements.add(statement);
  }

  List<BoundStatement> getReplayedStatements() {
    return replayedStatements;
  }

  /** Returns the first replayed statement on any table of {@code query}. */
  Optional<BoundStatement> findFirstStatement(BoundStatement query) {
    List<Table> tables = query.scans().stream().map(BoundScan::table).toList();
    return replayedStatements.stream()
        .filter(
            statement ->
                statement.scans().stream().map(BoundScan::table).anyMatch(tables::contains))
        .findFirst();
  }

  int allocateSerialNumber() {
    return ++lastSerialNumber;
  }

  /**
   * Gives equal placeholders to the unknown join columns of one result row's rows, which are listed
   * by scan index.
   */
  void linkRows(BoundStatement query, Map<Integer, RowHistory> joinedRows) {
    for (StatementModel.JoinCondition join : query.getModel().joins()) {
      RowHistory left = joinedRows.get(join.left().scanIndex());
      RowHistory right = joinedRows.get(join.right().scanIndex());
      if (left != null && right != null) {
        SqlValue value =
            Stream.concat(
                    Stream.of(
                        left.getSeedRow().getValue(join.left().name()),
                        right.getSeedRow().getValue(join.right().name())),
                    left.getTable().columns().stream()
                        .filter(column -> column.name().equals(join.left().name()))
                        .map(column -> Placeholders.createValue(column, allocateSerialNumber())))
                .filter(SqlValue::isKnown)
                .findFirst()
                .orElse(SqlValue.UNKNOWN);
        left.addPlaceholders(new Row(Map.of(join.left().name(), value)));
        right.addPlaceholders(new Row(Map.of(join.right().name(), value)));
      }
    }
  }

  /**
   * Adds a row that {@code reader} found. If an earlier scan would have selected it, another
   * request inserted it since.
   */
  RowHistory addObservedRow(Table table, Row cells, BoundStatement reader) {
    RowHistory row = addRow(table, cells, reader);
    if (completeScans.keySet().stream()
            .anyMatch(earlier -> earlier.table().equals(table) && earlier.matches(cells))
        || mayReplaceChosenRow(table, reader)) {
      row.markInserted(reader);
    }
    return row;
  }

  /**
   * Whether {@code reader} let the server choose a row after another request may have replaced the
   * one that it deleted, as with a mutex's token. The two rows may then never have existed
   * together.
   */
  private boolean mayReplaceChosenRow(Table table, BoundStatement reader) {
    return reader.getModel().limit() != null
        && reader.getTarget().table().equals(table)
        && listSeedRows(table).stream()
            .filter(row -> reader.getTarget().mayMatch(row.getInitialRow()))
            .flatMap(row -> row.findDeletion().stream())
            .anyMatch(deletion -> timeline.mayFollowRelease(reader, deletion));
  }

  /** Keeps each partly known row out of the complete results that it was not in. */
  void excludeUnselectedRows() {
    completeScans.forEach(
        (scan, reader) -> listSeedRows(scan.table()).forEach(row -> row.excludeFrom(scan, reader)));
  }

  boolean hasCompleteScan(Table table) {
    return completeScans.keySet().stream().anyMatch(scan -> scan.table().equals(table));
  }

  /** Whether all rows that {@code scan} may select are known. */
  boolean isComplete(BoundScan scan) {
    return completeScans.keySet().stream().anyMatch(complete -> complete.covers(scan));
  }

  /**
   * Whether the recording's result for some scan takes precedence over a snapshot's {@code row}.
   */
  boolean supersedesRow(Table table, Row row) {
    return observedScans.stream()
        .anyMatch(
            scan ->
                scan.table().equals(table)
                    && scan.matches(row)
                    && (completeScans.containsKey(scan) || !scan.listLookups().isEmpty()));
  }

  RowHistory addRow(Table table, Row cells, BoundStatement reader) {
    RowHistory row = new RowHistory(table, timeline);
    row.observeCells(cells, reader);
    rows.add(row);
    return row;
  }

  Optional<RowHistory> findRowByKey(Table table, Row cells, BoundStatement reader) {
    return streamRows(table)
        .filter(
            row ->
                row.getExistence(reader) != Visibility.HIDDEN
                    && table.isSameRow(cells, row.getVisibleRow(reader)))
        .findFirst();
  }

  /**
   * Merges a row that {@code scan} selected into the known row that it is, or else adds it.
   *
   * @param excluded the scan's other rows
   */
  RowHistory observeRow(
      BoundScan scan, Row cells, BoundStatement reader, Collection<RowHistory> excluded) {
    Table table = scan.table();
    RowHistory match =
        findRowByKey(table, cells, reader)
            .or(
                () ->
                    streamRows(table)
                        .filter(
                            row ->
                                !excluded.contains(row)
                                    && row.getExistence(reader) != Visibility.HIDDEN)
                        .filter(row -> maySelect(scan, row.getVisibleRow(reader), cells))
                        .filter(row -> !row.isDistinctFromTargetOf(reader))
                        .min(
                            Comparator.comparing(
                                row -> row.getVisibleRow(reader).contradicts(cells))))
            .or(() -> findRereadRow(table, cells, reader, excluded))
            .orElseGet(() -> addObservedRow(table, cells, reader));
    match.observeCells(cells, reader);
    match.addPlaceholders(
        Placeholders.satisfyFilter(chooseUnusedKey(scan, match), reader)
            .withDefaults(Placeholders.permitIncrements(reader)));
    return match;
  }

  /** Narrows a list of keys in {@code scan} to one that no row other than {@code match} has. */
  private BoundScan chooseUnusedKey(BoundScan scan, RowHistory match) {
    List<BoundScan> alternatives = scan.splitAlternatives();
    if (alternatives.size() == 1) {
      return scan;
    }
    Table table = scan.table();
    List<Row> others =
        streamRows(table).filter(row -> !row.equals(match)).map(RowHistory::getSeedRow).toList();
    return alternatives.stream()
        .filter(alternative -> alternative.mayMatch(match.getSeedRow()))
        .filter(
            alternative -> {
              Row key = alternative.getEqualities();
              return others.stream().noneMatch(other -> table.isSameRow(key, other));
            })
        .findFirst()
        .orElse(scan);
  }

  /**
   * Finds the row among those that the same request has already listed with a broader filter, but
   * without their keys.
   */
  private Optional<RowHistory> findRereadRow(
      Table table, Row cells, BoundStatement reader, Collection<RowHistory> excluded) {
    List<BoundScan> broaderScans =
        completeScans.entrySet().stream()
            .filter(
                earlier ->
                    earlier.getValue().event().position().traceId()
                        == reader.event().position().traceId())
            .map(Map.Entry::getKey)
            .filter(scan -> scan.table().equals(table) && scan.matches(cells))
            .toList();
    return streamRows(table)
        .filter(
            row ->
                !excluded.contains(row)
                    && row.isPreexisting()
                    && row.getExistence(reader) == Visibility.VISIBLE)
        .filter(
            row -> {
              Row known = row.getVisibleRow(reader);
              return !known.contradicts(cells)
                  && broaderScans.stream().anyMatch(scan -> scan.matches(known));
            })
        .findFirst();
  }

  private static boolean maySelect(BoundScan scan, Row known, Row observed) {

    return scan.identifies(known)
        && !scan.table().isDifferentRow(known, observed)
        && !scan.table()
            .foldRow(known)
            .contradicts(scan.table().foldRow(observed.selectIdentifiers()));
  }
}
