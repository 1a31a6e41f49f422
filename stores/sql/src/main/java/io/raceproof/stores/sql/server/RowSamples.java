package io.raceproof.stores.sql.server;

import io.raceproof.protocol.run.StoreState;
import io.raceproof.stores.api.Placeholder;
import io.raceproof.stores.api.StateSample;
import io.raceproof.stores.sql.model.Condition;
import io.raceproof.stores.sql.model.SqlValue;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Proposes the rows and values that a rerun tries where a fix reads what the recording lacks. */
record RowSamples(Database database, RowKnowledge knowledge) {
  /** Above the serial numbers of a seed's own placeholders, and within a {@code SMALLINT}. */
  private static final int FIRST_SERIAL_NUMBER = 10_000;

  /**
   * Returns no sample if one of {@code cells} belongs to a table without a key. A cell that a
   * recorded statement used keeps the placeholder which reproduces that statement's result.
   */
  StateSample sampleCells(
      BoundStatement statement, BoundScan scan, List<RowKnowledge.UnknownCell> cells) {
    List<Placeholder> placeholders =
        cells.stream()
            .flatMap(cell -> knowledge.proposeAlternatives(cell).stream())
            .map(
                placeholder ->
                    knowledge.isReadInRecording(scan.table(), placeholder.cell().field())
                        ? new Placeholder(placeholder.cell(), List.of())
                        : addFilterValues(placeholder, statement, scan))
            .toList();
    return placeholders.size() == cells.size()
        ? new StateSample(null, placeholders)
        : StateSample.NONE;
  }

  /** Returns no sample unless {@code statement} selects one row by a unique key. */
  StateSample sampleRow(BoundStatement statement, BoundScan scan) {
    Table table = scan.table();
    Row lookup = scan.getEqualities();
    if (statement.scans().size() != 1
        || statement.getModel().isAggregate()
        || table.uniqueKeys().stream().noneMatch(lookup::hasValues)) {
      return StateSample.NONE;
    }
    Row row =
        completeRow(
            table,
            lookup,
            Placeholders.satisfyFilter(scan, statement)
                .withDefaults(Placeholders.permitIncrements(statement)));
    String key = table.formatRowKey(row);
    return new StateSample(
        createEntry(table, row),
        table.columns().stream()
            .filter(column -> !table.isUnique(column.name()))
            .filter(
                column ->
                    scan.scan().returnsColumn(column.name())
                        || scan.scan().filterColumns().contains(column.name()))
            .map(
                column ->
                    new Placeholder(
                        database.createResource(key, column.name()),
                        Placeholders.proposeVariants(column).map(SqlValue::text).toList()))
            .toList());
  }

  /** Lists the rows of {@code insert} that have a unique key, as they would be if they existed. */
  List<StoreState.Entry> sampleInsertedRows(BoundStatement insert) {
    Table table = insert.getTarget().table();
    return insert.listInsertedRows().stream()
        .flatMap(
            row ->
                table.uniqueKeys().stream().filter(row::hasValues).limit(1).map(row::selectColumns))
        .map(key -> createEntry(table, completeRow(table, key, key)))
        .toList();
  }

  /** Each copy has new values in the unique columns in which {@code other} differs. */
  static List<Row> copyRow(Table table, Row row, Row other, int count) {
    List<String> variedColumns =
        table.listColumnNames().stream()
            .filter(
                column ->
                    table.isUnique(column) && !row.getValue(column).equals(other.getValue(column)))
            .toList();
    return IntStream.range(0, count)
        .mapToObj(
            index ->
                createValues(table, FIRST_SERIAL_NUMBER + index)
                    .selectColumns(variedColumns)
                    .withDefaults(row))
        .toList();
  }

  private Row completeRow(Table table, Row lookup, Row preferred) {
    int serialNumber =
        FIRST_SERIAL_NUMBER
            + Math.floorMod(table.formatPredicateKey(lookup).hashCode(), FIRST_SERIAL_NUMBER);
    return Placeholders.completeRow(table, lookup.withDefaults(preferred), serialNumber)
        .withDefaults(table.getDefaults())
        .withDefaults(createValues(table, serialNumber));
  }

  private StoreState.Entry createEntry(Table table, Row row) {
    return new StoreState.Entry(
        database.createResource(table.formatRowKey(row), ""),
        database.getCodec().encodeRows(table, List.of(row)));
  }

  private static Row createValues(Table table, int serialNumber) {
    Map<String, SqlValue> cells = new HashMap<>();
    table
        .columns()
        .forEach(
            column -> cells.put(column.name(), Placeholders.createValue(column, serialNumber)));
    return new Row(cells);
  }

  /**
   * A guard that a fix adds must pass in some variant, or the requests do no work. It must also
   * fail in one, which for an inequality takes its own operand.
   */
  private static Placeholder addFilterValues(
      Placeholder placeholder, BoundStatement statement, BoundScan scan) {
    String column = placeholder.cell().field();
    Stream<SqlValue> operands =
        Stream.concat(
                scan.conditions().stream()
                    .filter(condition -> condition.operator() == Condition.Operator.NOT_EQUAL),
                scan.scan().alternatives().stream())
            .filter(condition -> condition.column().equals(column))
            .flatMap(condition -> condition.listValues(scan.statement()).stream())
            .filter(RowSamples::hasText)
            .limit(1);
    return new Placeholder(
        placeholder.cell(),
        Stream.concat(
                Stream.concat(
                        Stream.of(Placeholders.satisfyFilter(scan, statement).getValue(column))
                            .filter(RowSamples::hasText),
                        operands)
                    .map(SqlValue::text),
                placeholder.alternatives().stream())
            .distinct()
            .toList());
  }

  private static boolean hasText(SqlValue value) {
    return value.isKnown() && !value.isNull();
  }
}
