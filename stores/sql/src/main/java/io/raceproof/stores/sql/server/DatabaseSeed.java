package io.raceproof.stores.sql.server;

import static java.util.Objects.requireNonNull;

import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventId;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.run.StoreState;
import io.raceproof.stores.api.UnknownRead;
import io.raceproof.stores.sql.model.SqlIdentity;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * One database's part of a seed. It is derived on first use, and again if the schema has changed,
 * because services may create their tables at start-up. Confined to one thread.
 */
final class DatabaseSeed {
  private final Database database;
  private final List<Event> recordedEvents;
  private final Predicate<Event> replayed;
  private final Map<Table, List<Row>> rowsByTable = new LinkedHashMap<>();
  private List<BoundStatement> recorded = List.of();
  private Set<String> overlappedTemplates = Set.of();
  private RecordedState state = new RecordedState(new Timeline(List.of()));

  DatabaseSeed(Database database, List<Event> serverEvents, Predicate<Event> replayed) {
    this.database = database;
    this.replayed = replayed;
    recordedEvents = serverEvents;
  }

  Database getDatabase() {
    return database;
  }

  /** Whether a run separates the autocommit statement {@code template} from its commit. */
  boolean separatesCommit(String template) {
    return overlappedTemplates.contains(template);
  }

  void resetDatabase() throws SQLException {
    database.refreshSchema();
    if (!rowsByTable.isEmpty() && List.copyOf(rowsByTable.keySet()).equals(database.getTables())) {
      database.replaceAllRows(rowsByTable, /* rereads= */ false);
      return;
    }
    recorded = BoundStatement.bindEvents(recordedEvents, database);
    requireTables();
    state = SeedDerivation.deriveState(recorded, replayed);
    overlappedTemplates = SubqueryConflicts.findOverlappedTemplates(state.getReplayedStatements());
    rowsByTable.clear();
    Map<Table, List<Row>> seedRows =
        new LinkedHashMap<>(new SeedBuilder(database, state).buildRows());
    // The rows as stored include the server's defaults, which must be equal in every run.
    database.replaceAllRows(seedRows, /* rereads= */ true);
    rowsByTable.putAll(seedRows);
    database.advanceSequences();
  }

  /**
   * If {@code command} is its trace's first access to a table, loads that table as the trace saw
   * it.
   */
  void restoreObservedRows(Event command) throws SQLException {
    long traceId = command.position().traceId();
    Map<Table, EventId> firstAccesses = new LinkedHashMap<>();
    for (BoundStatement statement : recorded) {
      if (statement.event().position().traceId() == traceId && replayed.test(statement.event())) {
        statement
            .scans()
            .forEach(scan -> firstAccesses.putIfAbsent(scan.table(), statement.event().getId()));
      }
    }
    firstAccesses.values().removeIf(id -> !id.equals(command.getId()));
    if (!firstAccesses.isEmpty()) {
      Map<Table, List<Row>> rows =
          new SeedBuilder(
                  database,
                  SeedDerivation.deriveState(
                      recorded, replayed.and(event -> event.position().traceId() == traceId)))
              .buildRows();
      for (Table table : firstAccesses.keySet()) {
        database.replaceRows(table, requireNonNull(rows.get(table)));
      }
    }
  }

  List<UnknownRead> findUnknownReads(List<Event> runEvents) throws SQLException {
    List<BoundStatement> run = BoundStatement.bindEvents(runEvents, database);
    List<UnknownRead> reads = new ArrayList<>();
    TimeZoneCheck.findDoubt(database, recorded, run).ifPresent(reads::add);
    reads.addAll(new UnknownReadFinder(database, state, recorded).findUnknownReads(run));
    reads.addAll(new SubqueryConflicts(database, overlappedTemplates).listReads(run));
    return reads;
  }

  Set<Resource> collectPlaceholders() {
    Set<Resource> cells = new HashSet<>();
    for (Table table : rowsByTable.keySet()) {
      for (RowHistory row :
          table.getRowKey().isEmpty() ? List.<RowHistory>of() : state.listSeedRows(table)) {
        Row known = SeedBuilder.getKnownCells(row, database);
        table.listColumnNames().stream()
            .filter(
                column -> !known.getValue(column).isKnown() && !isReplaced(table, known, column))
            .forEach(
                column ->
                    cells.add(
                        database.createResource(table.formatRowKey(row.getStoredRow()), column)));
      }
    }
    return cells;
  }

  private boolean isReplaced(Table table, Row row, String column) {
    return state.getReplayedStatements().stream()
        .filter(write -> write.getModel().kind().isWrite() && !write.scans().isEmpty())
        .anyMatch(
            write -> write.getTarget().table().equals(table) && write.replacesCell(row, column));
  }

  Map<EventId, Set<Access>> resolveAccesses(List<Event> runEvents) throws SQLException {
    Map<Table, TableChange> changes = new HashMap<>();
    database
        .readAllRows()
        .forEach(
            (table, rows) ->
                changes.put(
                    table,
                    new TableChange(
                        table,
                        rowsByTable.getOrDefault(table, database.getBaseline(table)),
                        rows)));
    List<Event> events = filterEvents(runEvents);
    List<BoundStatement> statements = BoundStatement.bindEvents(runEvents, database);
    Map<EventId, Set<Access>> accesses =
        new AccessResolver(database, changes, recorded).resolveAccesses(statements);
    // A commit or rollback has no effect on a table without transactions.
    Set<EventId> boundIds =
        statements.stream().map(statement -> statement.event().getId()).collect(Collectors.toSet());
    events.stream()
        .filter(
            event ->
                event.operation().completion() == Completion.REPLIED
                    && !boundIds.contains(event.getId()))
        .forEach(event -> accesses.put(event.getId(), Set.of()));
    return accesses;
  }

  /**
   * Returns an entry for each row, except the baseline's rows that neither the recording nor the
   * run concerns.
   */
  List<StoreState.Entry> snapshotEntries() throws SQLException {
    List<StoreState.Entry> entries = new ArrayList<>();
    for (Map.Entry<Table, List<Row>> content : database.readAllRows().entrySet()) {
      Table table = content.getKey();
      Set<Row> baseline = new HashSet<>(database.getBaseline(table));
      Map<String, List<Row>> rowsByKey =
          content.getValue().stream()
              .filter(row -> !baseline.contains(row) || state.supersedesRow(table, row))
              .collect(Collectors.groupingBy(table::formatRowKey));
      rowsByKey.forEach(
          (key, rows) ->
              entries.add(
                  new StoreState.Entry(
                      database.createResource(key, ""),
                      database.getCodec().encodeRows(table, rows))));
    }
    return entries;
  }

  private void requireTables() {
    if (database.getTables().isEmpty()
        && recorded.stream().anyMatch(statement -> !statement.getModel().scans().isEmpty())) {
      String name = database.getIdentity().database();
      recorded.stream()
          .map(BoundStatement::event)
          .filter(replayed)
          .findFirst()
          .ifPresent(
              event -> {
                throw new SandboxException(
                    "database " + name + " has no tables in the sandbox",
                    "set `services."
                        + event.origin().service()
                        + ".databases."
                        + name
                        + "` to a dump of its schema");
              });
    }
  }

  private List<Event> filterEvents(List<Event> events) {
    String name = database.getIdentity().database();
    return events.stream()
        .filter(event -> SqlIdentity.valueOf(event.operation().target()).database().equals(name))
        .toList();
  }
}
