package io.raceproof.replay.store.sql;

import io.raceproof.protocol.sql.SqlResult;
import io.raceproof.protocol.sql.SqlSession;
import io.raceproof.protocol.sql.SqlValue;
import io.raceproof.protocol.sql.StatementModel;
import io.raceproof.protocol.sql.StatementModel.Assignment;
import io.raceproof.protocol.sql.StatementModel.Kind;
import io.raceproof.protocol.sql.TableScan;
import io.raceproof.replay.store.GeneratedKeys;
import io.raceproof.replay.store.UnknownRead;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds the statements of one run whose results the recording does not support. */
final class UnknownReadFinder {
  private static final int MIN_RANDOM_VALUE_LENGTH = 6;

  private final Database database;
  private final RecordedState state;
  private final List<BoundStatement> recorded;
  private final ConstraintCheck constraints;
  private final List<BoundStatement> earlierWrites = new ArrayList<>();
  private final List<UnknownRead> reads = new ArrayList<>();

  UnknownReadFinder(Database database, RecordedState state, List<BoundStatement> recorded) {
    this.database = database;
    this.state = state;
    this.recorded = recorded;
    constraints = new ConstraintCheck(database, recorded, state.getReplayedStatements());
  }

  List<UnknownRead> findUnknownReads(List<BoundStatement> run) throws SQLException {
    for (BoundStatement statement : run) {
      if (statement.requestKind().executesStatements()) {
        checkServer(statement);
        checkSchema(statement);

        checkFirstResult(statement);
        statement.listReadScans().forEach(scan -> checkScan(statement, scan));
        if (statement.getModel().kind().isWrite() && !statement.scans().isEmpty()) {
          checkConstraints(statement);
          if (statement.getResult().hasAffectedRows()) {
            earlierWrites.add(statement);
          }
        }
      }
    }
    return reads;
  }

  private void checkServer(BoundStatement statement) {
    if (recorded.stream().map(other -> other.session().server().networkId()).distinct().count()
        > 1) {
      addRead(
          statement,
          "",
          "the requests reached the database over loopback on different machines, so they may not share a server",
          "if they share one, address it by an IP address that is not loopback");
    }
    List<SqlSession.Setting> actual = statement.session().server().settings();
    recorded.stream()
        .filter(
            other -> other.event().origin().service().equals(statement.event().origin().service()))
        .map(other -> other.session().server().settings())
        .findFirst()
        .filter(expected -> !expected.equals(actual))
        .ifPresent(
            expected ->
                addRead(
                    statement,
                    "",
                    "the private database server runs with "
                        + actual
                        + ", production with "
                        + expected,
                    "install production's version of the server on the sandbox nodes, and restart them"));
  }

  /**
   * Without a model, only the recorded result shows that a statement found the rows that it needs.
   */
  private void checkSchema(BoundStatement statement) {
    SqlResult result = statement.getResult();
    boolean modeled =
        statement.getModel().kind() != Kind.UNPARSED
            && statement.scans().size() == statement.getModel().scans().size();
    if (streamRepetitions(statement).anyMatch(other -> other.getResult().equals(result))) {
      return;
    }
    if (result.errorState().startsWith("42")) {
      addRead(
          statement,
          "",
          "`"
              + statement.execution().statement()
              + "` failed in the sandbox with SQLSTATE "
              + result.errorState(),
          describeRemedy(statement, "a current dump of the schema"));
    } else if (!modeled) {
      addRead(
          statement,
          "",
          "the rows that `"
              + statement.execution().statement()
              + "` reads are unknown, because it uses a view, a stored routine or unsupported syntax",
          "query the tables directly");
    } else if (result.errorState().matches("22...|23(?!505)...")
        && statement.scans().stream()
            .anyMatch(
                scan -> findUnknownColumn(scan, statement.getModel()::assignsColumn).isPresent())) {
      addRead(
          statement,
          "",
          "`"
              + statement.execution().statement()
              + "` violated a constraint on values that the recording does not show",
          describeRemedy(statement, "a dump with rows"));
    }
  }

  /**
   * The query from which the seed first learned of its tables must give its recorded result until
   * the run changes them.
   */
  private void checkFirstResult(BoundStatement query) {
    if (query.getModel().kind() != Kind.SELECT
        || query.scans().stream().anyMatch(scan -> streamWrites(scan.table()).findAny().isPresent())
        || query.getModel().traits().contains(StatementModel.Trait.LOCKING)) {
      return;
    }
    state
        .findFirstStatement(query)
        .filter(
            first ->
                first.event().getId().equals(query.event().getId())
                    && first.execution().statement().equals(query.execution().statement()))
        .filter(
            first ->
                !first.getResult().truncated()
                    && !describeWithoutTimes(first.getResult())
                        .equals(describeWithoutTimes(query.getResult())))
        .ifPresent(
            first ->
                addRead(
                    query,
                    "",
                    "no rows derived from the recording give `"
                        + query.execution().statement()
                        + "` its recorded result",
                    describeRemedy(query, "a dump with the rows that it reads")));
  }

  /** A query may return the server's clock. */
  private static String describeWithoutTimes(SqlResult result) {
    return result.rows().stream()
        .map(
            row ->
                row.stream()
                    .filter(cell -> cell.type() != SqlValue.Type.TIMESTAMP)
                    .map(SqlValue::toKeyText)
                    .toList()
                    .toString())
        .sorted()
        .toList()
        .toString();
  }

  private void checkConstraints(BoundStatement write) throws SQLException {
    constraints
        .findDifference(write)
        .or(() -> constraints.findMissingRefusal(write, earlierWrites))
        .ifPresent(
            reason ->
                addRead(write, "", reason, describeRemedy(write, "a current dump of the schema")));
  }

  private void checkScan(BoundStatement statement, BoundScan scan) {
    List<BoundStatement> repetitions =
        streamRepetitions(statement)
            .filter(other -> other.scans().stream().anyMatch(otherScan -> otherScan.covers(scan)))
            .toList();
    String key = scan.table().formatPredicateKey(scan.getEqualities());
    if (repetitions.isEmpty()
        && !isUniquenessProbe(statement)
        && !scan.splitAlternatives().stream().allMatch(this::areRowsKnown)) {
      addRead(
          statement,
          key,
          "the recording does not show the rows " + key,
          describeRemedy(statement, "a dump with the rows of " + scan.table().name()));
      return;
    }
    // Placeholders reproduce a recorded filter or aggregate, but are not values to return.
    boolean filterReproduced =
        repetitions.stream()
            .anyMatch(
                other ->
                    !statement.getModel().kind().isWrite()
                        || other.getResult().hasAffectedRows()
                            == statement.getResult().hasAffectedRows());
    boolean valuesReproduced =
        !repetitions.isEmpty()
            && (repetitions.stream()
                    .anyMatch(
                        other ->
                            !other.getResult().truncated()
                                && other.getResult().equals(statement.getResult()))
                || statement.getModel().isAggregate()
                || statement.getModel().outputs().stream()
                    .anyMatch(output -> output.form() == StatementModel.Output.Form.BALANCE)
                || scan.scan().role() == TableScan.Role.SUBQUERY);
    findUnknownColumn(
            scan,
            column ->
                (!filterReproduced && scan.scan().filterColumns().contains(column))
                    || (!valuesReproduced && scan.scan().returnsColumn(column)))
        .ifPresent(
            column ->
                addRead(
                    statement,
                    key,
                    "the recording does not show column " + column + " of " + key,
                    describeRemedy(statement, "a dump with the rows of " + scan.table().name())));
    if (statement.getModel().traits().contains(StatementModel.Trait.CLOCK_FILTER)
        && streamWrites(scan.table())
            // A query over a time window misses an inserted row in every order alike, but a lease
            // that looks expired is taken.
            .filter(
                write ->
                    statement.getModel().kind().isWrite() || write.getModel().kind() != Kind.INSERT)
            .anyMatch(write -> storesServiceTime(write, scan))) {
      addRead(
          statement,
          key,
          "`"
              + statement.execution().statement()
              + "` compares the service's replayed clock with the database's real clock",
          "take both times from one clock");
    }
  }

  /**
   * Whether {@code query} checks that a newly drawn value is unused. In the recording, it found
   * nothing for another value, which was then inserted. Secure random values differ in a replay.
   */
  private boolean isUniquenessProbe(BoundStatement query) {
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
            .filter(UnknownReadFinder::foundNothing)
            .map(other -> other.getTarget().getEqualities().selectColumns(column))
            .anyMatch(
                probed ->
                    state
                        .streamRows(query.getTarget().table())
                        .anyMatch(
                            row -> !row.isPreexisting() && row.getInitialRow().includes(probed)));
  }

  private static boolean foundNothing(BoundStatement query) {
    return query.getResult().rows().stream()
        .flatMap(List::stream)
        .allMatch(cell -> query.getModel().isAggregate() && cell.toKeyText().equals("0"));
  }

  private boolean areRowsKnown(BoundScan scan) {
    Table table = scan.table();
    Row lookup = scan.getEqualities();
    return state.isComplete(scan)
        || lookup.cells().values().stream()
            .anyMatch(value -> GeneratedKeys.isGenerated(value.text()))
        || !database.getBaseline(table).isEmpty()
        || Stream.concat(
                state.streamRows(table).map(RowHistory::getInitialRow),
                streamWrites(table).flatMap(write -> write.listInsertedRows().stream()))
            .anyMatch(row -> table.isSameRow(lookup, row));
  }

  private Optional<String> findUnknownColumn(BoundScan scan, Predicate<String> isUsed) {
    for (RowHistory row : state.listSeedRows(scan.table())) {
      Row known = SeedBuilder.getKnownCells(row, database);
      if (scan.identifies(known.withDefaults(row.getPlaceholders()))
          && scan.mayMatch(known)
          && !isStillExcluded(row, scan)) {
        for (String column : scan.table().listColumnNames()) {
          if (isUsed.test(column)
              && !known.getValue(column).isKnown()
              && !wasOverwritten(scan.table(), known, column)) {
            return Optional.of(column);
          }
        }
      }
    }
    return Optional.empty();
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
    return streamWrites(table)
        .filter(write -> write.getTarget().identifies(row))
        .flatMap(write -> write.getModel().assignments().stream())
        .anyMatch(
            assignment ->
                assignment.column().equals(column) && assignment.mode() == Assignment.Mode.SET);
  }

  private static boolean storesServiceTime(BoundStatement write, BoundScan scan) {
    List<SqlValue> values = write.execution().statement().values();
    String[] columns = write.getModel().listSlotColumns(values.size());
    return IntStream.range(0, values.size())
        .anyMatch(
            index ->
                values.get(index).type() == SqlValue.Type.TIMESTAMP
                    && scan.scan().filterColumns().contains(columns[index]));
  }

  private Stream<BoundStatement> streamWrites(Table table) {
    return earlierWrites.stream().filter(write -> write.getTarget().table().equals(table));
  }

  private Stream<BoundStatement> streamRepetitions(BoundStatement statement) {
    return recorded.stream()
        .filter(
            other ->
                other
                    .execution()
                    .statement()
                    .template()
                    .equals(statement.execution().statement().template()));
  }

  private String describeRemedy(BoundStatement statement, String content) {
    return "set `services."
        + statement.event().origin().service()
        + ".databases."
        + database.getIdentity().database()
        + "` to "
        + content;
  }

  private void addRead(BoundStatement statement, String key, String reason, String remedy) {
    reads.add(
        new UnknownRead(
            statement.event().getId(), database.createResource(key, ""), false, reason, remedy));
  }
}
