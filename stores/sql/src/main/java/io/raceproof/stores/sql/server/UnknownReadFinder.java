package io.raceproof.stores.sql.server;

import io.raceproof.protocol.run.StoreState;
import io.raceproof.stores.api.Placeholder;
import io.raceproof.stores.api.StateSample;
import io.raceproof.stores.api.UnknownRead;
import io.raceproof.stores.sql.model.SqlKeys;
import io.raceproof.stores.sql.model.SqlResult;
import io.raceproof.stores.sql.model.SqlRoute;
import io.raceproof.stores.sql.model.SqlSession;
import io.raceproof.stores.sql.model.SqlValue;
import io.raceproof.stores.sql.model.StatementModel;
import io.raceproof.stores.sql.model.StatementModel.Kind;
import io.raceproof.stores.sql.model.TableScan;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Finds the statements of one run whose results the recording does not support. */
final class UnknownReadFinder {

  private static final Pattern WRITING_STATEMENT =
      Pattern.compile("(?i)(^|[{(;)] ?)(insert|update|delete|merge|replace|call) ");

  private static final Pattern TABLE_QUERY = Pattern.compile("(?i)\\bselect\\b.*\\bfrom\\b");

  private final Database database;
  private final RecordedState state;
  private final List<BoundStatement> recorded;
  private final ConstraintCheck constraints;
  private final RowKnowledge knowledge;
  private final HiddenRows hiddenRows;
  private final GuardedCounters counters;
  private final RowSamples samples;
  private final List<UnknownRead> reads = new ArrayList<>();
  private List<BoundStatement> runStatements = List.of();
  private Timeline runTimeline = new Timeline(List.of());

  UnknownReadFinder(Database database, RecordedState state, List<BoundStatement> recorded) {
    this.database = database;
    this.state = state;
    this.recorded = recorded;
    knowledge = new RowKnowledge(database, state, recorded);
    hiddenRows = new HiddenRows(database, state, knowledge);
    counters = new GuardedCounters(state, recorded, knowledge);
    samples = new RowSamples(database, knowledge);
    constraints = new ConstraintCheck(database, recorded, state.getReplayedStatements());
  }

  List<UnknownRead> findUnknownReads(List<BoundStatement> run) throws SQLException {
    runTimeline = new Timeline(run);
    runStatements = run;
    for (BoundStatement statement : run) {
      if (statement.requestKind().executesStatements()) {
        checkServer(statement);
        checkSchema(statement);

        checkFirstResult(statement);
        checkHiddenRows(statement);
        statement.listReadScans().forEach(scan -> checkScan(statement, scan));
        if (statement.getModel().kind().isWrite() && !statement.scans().isEmpty()) {
          checkConstraints(statement);
          if (statement.getResult().hasAffectedRows()) {
            checkCounters(statement);
            checkConditionalInsert(statement);
            checkMerge(statement);
            knowledge.addWrite(statement);
          }
        } else if (mayWrite(statement)) {
          constraints
              .findDifference(statement)
              .ifPresent(reason -> addSchemaDoubt(statement, reason));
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

        // The isolation level has no effect on a single query.
        .filter(
            other ->
                other.session().server().route().role() != SqlRoute.Role.REPLICA
                    || other.session().transactionId() != 0)
        .map(other -> other.session().server().settings())
        .filter(expected -> !expected.equals(actual))
        .findFirst()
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
    boolean hidesRows =
        !modeled
            && result.columns().isEmpty()
            && !result.isError()
            && !mayWrite(statement)
            && TABLE_QUERY.matcher(statement.execution().statement().template()).find();
    if (!hidesRows
        && knowledge
            .streamRepetitions(statement)
            .anyMatch(other -> other.getResult().equals(result))) {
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
                scan ->
                    !knowledge
                        .listUnknownCells(scan, statement.getModel()::assignsColumn)
                        .isEmpty())) {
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
        || query.scans().stream()
            .anyMatch(scan -> knowledge.streamWrites(scan.table()).findAny().isPresent())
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
                    && !describeRecordedCells(first.getResult(), first.getResult())
                        .equals(describeRecordedCells(query.getResult(), first.getResult())))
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

  private void checkHiddenRows(BoundStatement statement) {
    String text = "`" + statement.execution().statement() + "`";
    if (hiddenRows.missesLockedRow(statement)) {
      addRead(
          statement,
          "",
          text + " locked a row in production, but finds none in the sandbox",
          describeRemedy(statement, "a dump with the rows that it locks"));
    }
    hiddenRows
        .findStoredCodeTable(statement)
        .ifPresent(
            table ->
                addRead(
                    statement,
                    "",
                    "the recording does not show the rows of "
                        + table.name()
                        + " that a routine or trigger uses in "
                        + text,
                    describeRemedy(statement, "a dump with the rows of " + table.name())));
    hiddenRows
        .findPolicyTable(statement)
        .ifPresent(
            table ->
                addRead(
                    statement,
                    "",
                    "row-level security decides which rows of "
                        + table.name()
                        + " "
                        + text
                        + " sees, and the sandbox does not apply it",
                    "filter by the policy's columns or by a unique key"));
  }

  /**
   * Omits times, which may be the server's, and columns with a value that was too large to record.
   */
  private static String describeRecordedCells(SqlResult result, SqlResult recorded) {
    List<Integer> unknownIndexes =
        recorded.rows().stream()
            .flatMap(
                row ->
                    IntStream.range(0, row.size())
                        .filter(index -> !row.get(index).isKnown())
                        .boxed())
            .distinct()
            .toList();
    return result.rows().stream()
        .map(
            row ->
                IntStream.range(0, row.size())
                    .filter(index -> !unknownIndexes.contains(index))
                    .mapToObj(row::get)
                    .filter(cell -> cell.type() != SqlValue.Type.TIMESTAMP)
                    .map(SqlValue::toKeyText)
                    .toList()
                    .toString())
        .sorted()
        .toList()
        .toString();
  }

  private static boolean mayWrite(BoundStatement statement) {
    return statement.getModel().kind().isWrite()
        || (statement.getModel().kind() == Kind.UNPARSED
            && WRITING_STATEMENT.matcher(statement.execution().statement().template()).find());
  }

  private void checkConstraints(BoundStatement write) throws SQLException {
    Table table = write.getTarget().table();
    if (constraints.hasHiddenTriggers(table)) {
      addRead(
          write,
          "",
          "production hides from the service's user whether a trigger guards table " + table.name(),
          "grant that user TRIGGER on database " + database.getIdentity().database());
      return;
    }
    constraints
        .findDifference(write)
        .or(() -> constraints.findMissingRefusal(write, knowledge.getWrites()))
        .ifPresent(reason -> addSchemaDoubt(write, reason));
  }

  /** In a table that the recording lacks, production may already hold the inserted row. */
  private void checkConditionalInsert(BoundStatement insert) {
    Table table = insert.getTarget().table();
    if (insert.getModel().kind() != Kind.CONDITIONAL_INSERT
        || recorded.stream()
            .flatMap(other -> other.scans().stream())
            .anyMatch(scan -> scan.table().equals(table))) {
      return;
    }
    for (StoreState.Entry row : samples.sampleInsertedRows(insert)) {
      reads.add(
          new UnknownRead(
              insert.event().getId(),
              row.key(),
              /* incidental= */ true,
              "the recording does not show whether " + row.key().key() + " exists",
              describeRemedy(insert, "a dump with the rows of " + table.name()),
              List.of(),
              "",
              /* mayBeNew= */ true,
              new StateSample(row, List.of())));
    }
  }

  /** The update count of a MERGE does not show whether its row existed. */
  private void checkMerge(BoundStatement merge) {
    Table table = merge.getTarget().table();
    if (merge.getModel().kind() == Kind.UPSERT
        && merge.getModel().traits().contains(StatementModel.Trait.MERGE)
        && merge.listReadScans().stream()
            .filter(match -> match.table().equals(table) && !knowledge.areRowsKnown(match))
            .anyMatch(match -> missesInsertedRow(merge, match))) {
      addRead(
          merge,
          "",
          "two concurrent MERGE statements can both insert into "
              + table.name()
              + ", which has no unique key on their matched columns. The recording does not show whether the row already existed",
          "add that unique key, or "
              + describeRemedy(merge, "a dump with the rows of " + table.name()));
    }
  }

  private boolean missesInsertedRow(BoundStatement reader, BoundScan scan) {
    return knowledge
        .streamWrites(scan.table())
        .filter(write -> runTimeline.getVisibility(write, reader) != Timeline.Visibility.VISIBLE)
        .flatMap(write -> write.listInsertedRows().stream())
        .anyMatch(scan::mayMatch);
  }

  private void checkCounters(BoundStatement write) {
    List<RowKnowledge.UnknownCell> cells = counters.listUnknownLimits(write, runTimeline);
    if (!cells.isEmpty()) {
      addUnknownCells(write, write.getTarget(), cells, List.of());
    }
  }

  private void addSchemaDoubt(BoundStatement write, String reason) {
    addRead(
        write,
        "",
        reason,
        constraints.areUnread()
            ? "let the agent read the server's catalog, and wait for a later occurrence. It needs two free connections and a MAX_QUERIES_PER_HOUR of 0 or at least 3000; raceproof doctor names the failure"
            : describeRemedy(write, "a current dump of the schema"));
  }

  private void checkScan(BoundStatement statement, BoundScan scan) {
    List<BoundStatement> repetitions =
        knowledge
            .streamRepetitions(statement)
            .filter(other -> other.scans().stream().anyMatch(otherScan -> otherScan.covers(scan)))
            .toList();
    if (repetitions.isEmpty()
        ? !knowledge.isUniquenessProbe(statement)
            && !scan.splitAlternatives().stream().allMatch(knowledge::areRowsKnown)
        : mayHaveCrossedThreshold(statement, scan, repetitions.get(0))) {
      addUnknownRows(statement, scan);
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
                                && JsonFields.haveSamePaths(statement, other)
                                && other.getResult().equals(statement.getResult()))
                || statement.getModel().isAggregate()
                || statement.getModel().outputs().stream()
                    .anyMatch(output -> output.form() == StatementModel.Output.Form.BALANCE)
                || scan.scan().role() == TableScan.Role.SUBQUERY);
    Predicate<String> isTested =
        column -> !filterReproduced && scan.scan().filterColumns().contains(column);
    List<RowKnowledge.UnknownCell> cells =
        knowledge
            .listUnknownCells(
                scan, isTested.or(column -> !valuesReproduced && scan.scan().returnsColumn(column)))
            .stream()
            .filter(
                cell ->
                    scan.scan().valueColumns().contains(TableScan.ALL_COLUMNS)
                        || !cell.row().coversJsonUses(cell.column(), runStatements))
            .toList();
    if (!cells.isEmpty()) {
      boolean unrecorded = isUnrecordedQuery(statement);
      List<Placeholder> placeholders =
          cells.stream()
              .filter(cell -> !isTested.test(cell.column()))
              .flatMap(cell -> knowledge.createPlaceholder(cell).stream())
              .map(
                  each ->
                      new Placeholder(
                          each.cell(),
                          each.alternatives(),
                          unrecorded && !scan.table().getRowKey().contains(each.cell().field())))
              .toList();
      addUnknownCells(
          statement, scan, cells, placeholders.size() == cells.size() ? placeholders : List.of());
    }
    if (statement.getModel().traits().contains(StatementModel.Trait.CLOCK_FILTER)
        && knowledge
            .streamWrites(scan.table())
            // A query over a time window misses an inserted row in every order alike, but a lease
            // that looks expired is taken.
            .filter(
                write ->
                    statement.getModel().kind().isWrite() || write.getModel().kind() != Kind.INSERT)
            .anyMatch(write -> storesServiceTime(write, scan))) {
      addRead(
          statement,
          "",
          "`"
              + statement.execution().statement()
              + "` compares the service's replayed clock with the database's real clock",
          "take both times from one clock");
    }
  }

  /**
   * Whether {@code query} compares an aggregate with a limit, and repeats its {@code recorded}
   * result although the run has added a row. Production showed only one side of the limit, so the
   * seed may lack the rows that would have reached it.
   */
  private boolean mayHaveCrossedThreshold(
      BoundStatement query, BoundScan scan, BoundStatement recorded) {
    StatementModel model = query.getModel();
    boolean hidesAggregate =
        model.traits().contains(StatementModel.Trait.AGGREGATE_FILTER)
            || (model.outputs().stream()
                    .anyMatch(output -> output.form() == StatementModel.Output.Form.EXISTS)
                && model.scans().size() == 1
                && scan.scan().exact()
                && RowKnowledge.foundNothing(query));
    return hidesAggregate
        && model.kind() == Kind.SELECT
        && recorded.getResult().equals(query.getResult())
        && knowledge
            .streamWrites(scan.table())
            .filter(write -> runTimeline.getVisibility(write, query) == Timeline.Visibility.VISIBLE)
            .flatMap(write -> write.listInsertedRows().stream())
            .anyMatch(scan::mayMatch);
  }

  /**
   * Whether no actor sent {@code query} in production. Nothing then shows what the code does with
   * its result, and it may compare any value that it does not copy.
   */
  private boolean isUnrecordedQuery(BoundStatement query) {
    return query.getModel().kind() == Kind.SELECT
        && !query.getModel().traits().contains(StatementModel.Trait.LOCKING)
        && knowledge.streamRepetitions(query).noneMatch(state.getReplayedStatements()::contains);
  }

  private void addUnknownCells(
      BoundStatement statement,
      BoundScan scan,
      List<RowKnowledge.UnknownCell> cells,
      List<Placeholder> placeholders) {
    Row lookup = scan.getEqualities();
    String key = scan.table().formatPredicateKey(lookup);
    reads.add(
        new UnknownRead(
            statement.event().getId(),
            database.createResource(key, ""),
            false,
            "the recording does not show column " + cells.get(0).column() + " of " + key,
            describeRemedy(statement, "a dump with the rows of " + scan.table().name()),
            placeholders,
            formatRecordedKey(scan, lookup.withDefaults(cells.get(0).row().getInitialRow())),
            /* mayBeNew= */ false,
            samples
                .sampleCells(statement, scan, cells)
                .withUnboundedFields(listUnboundedColumns(statement, scan))));
  }

  private List<String> listUnboundedColumns(BoundStatement statement, BoundScan scan) {
    return new UnboundedColumns(knowledge, state.getReplayedStatements(), runStatements)
        .listColumns(statement, scan);
  }

  private void addUnknownRows(BoundStatement statement, BoundScan scan) {
    Row lookup = scan.getEqualities();
    String key = scan.table().formatPredicateKey(lookup);
    reads.add(
        new UnknownRead(
            statement.event().getId(),
            database.createResource(key, ""),
            false,
            "the recording does not show the rows " + key,
            describeRemedy(statement, "a dump with the rows of " + scan.table().name()),
            List.of(),
            formatRecordedKey(scan, lookup),
            /* mayBeNew= */ true,
            samples
                .sampleRow(statement, scan)
                .withUnboundedFields(listUnboundedColumns(statement, scan))));
  }

  /** Returns a key under which agents record {@code row}; empty unless it has a unique key. */
  private static String formatRecordedKey(BoundScan scan, Row row) {
    return scan.table().uniqueKeys().stream()
        .filter(row::hasValues)
        .flatMap(List::stream)
        .filter(column -> SqlKeys.isSelective(column, row.getValue(column)))
        .map(column -> SqlKeys.formatKey(scan.scan().table(), Map.of(column, row.getValue(column))))
        .findFirst()
        .orElse("");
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
