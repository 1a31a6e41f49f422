package io.raceproof.redaction.sql;

import io.raceproof.redaction.Redactor;
import io.raceproof.redaction.SiblingNames;
import io.raceproof.stores.sql.model.Execution;
import io.raceproof.stores.sql.model.SqlResult;
import io.raceproof.stores.sql.model.SqlStatement;
import io.raceproof.stores.sql.model.SqlValue;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;

/** Redacts parameters, literals and cells by their column's name and by their content. */
public final class SqlRedaction {
  /** A text whose name the catalog does not give may be a secret. */
  static final String SECRET_NAME = "secret";

  private final Redactor redactor;
  private final Function<String, SchemaNames> catalog;

  public SqlRedaction(Redactor redactor, Function<String, SchemaNames> catalog) {
    this.catalog = catalog;
    this.redactor = redactor;
  }

  public Execution redactExecution(Execution execution) {
    NamingPlan plan = NamingPlan.getPlan(execution, redactor, catalog);
    SqlStatement statement = redactStatement(execution, plan);
    SqlResult result = execution.result();
    List<List<SqlValue>> rows = new ArrayList<>(result.rows());
    if (!rows.isEmpty()) {
      NamingPlan.Row output = plan.getOutput(execution, redactor, catalog);
      Set<String> labels =
          output.valueIndexes().isEmpty()
              ? Set.of()
              : listFilterLabels(execution.statement(), plan.getSlotNames(), output.names());
      rows.replaceAll(row -> redactRow(row, output.names(), output.valueIndexes(), labels));
    }
    return new Execution(
        statement,
        execution.model(),
        new SqlResult(
            result.errorState(), result.updateCount(), result.truncated(), result.columns(), rows));
  }

  private SqlStatement redactStatement(Execution execution, NamingPlan plan) {
    List<SqlValue> values = execution.statement().values();
    List<SqlValue> redacted = new ArrayList<>(values.size());
    for (NamingPlan.Row slots : plan.getSlotRows()) {
      List<SqlValue> row = values.subList(redacted.size(), redacted.size() + slots.names().size());
      redacted.addAll(redactRow(row, slots.names(), slots.valueIndexes(), Set.of()));
    }
    return new SqlStatement(execution.statement().template(), redacted);
  }

  /** The model takes the {@code u} of {@code select u from users u} for a column. */
  static boolean hasCompositeCell(Execution execution, int columnIndex) {
    for (List<SqlValue> row : execution.result().rows()) {
      if (isComposite(row.get(columnIndex))) {
        return true;
      }
    }
    return false;
  }

  private static boolean isComposite(SqlValue value) {
    return value.type() == SqlValue.Type.ARRAY
        ? value.listElements().stream().anyMatch(SqlRedaction::isComposite)
        : value.text().startsWith("(")
            || value.text().startsWith("{(")
            || value.text().startsWith("{\"(");
  }

  /** Returns the labels in {@code select value ... where name = ?}, whose rows have none. */
  private Set<String> listFilterLabels(
      SqlStatement statement, List<Set<String>> slotNames, List<Set<String>> outputNames) {
    return listLabels(
        statement.values(),
        slotNames,
        column -> outputNames.stream().noneMatch(names -> names.contains(column)));
  }

  private Set<String> listLabels(
      List<SqlValue> row, List<Set<String>> names, Predicate<String> columnFilter) {
    Set<String> labels = new LinkedHashSet<>();
    for (int index = 0; index < row.size(); index++) {
      for (String column : names.get(index)) {
        if (SiblingNames.isLabelField(column) && columnFilter.test(column)) {
          row.get(index).listElements().stream()
              .map(SqlValue::text)
              .filter(text -> redactor.isSensitiveLabel(column, text))
              .forEach(labels::add);
        }
      }
    }
    return labels;
  }

  private List<SqlValue> redactRow(
      List<SqlValue> row,
      List<Set<String>> names,
      List<Integer> valueIndexes,
      Set<String> filterLabels) {
    List<Set<String>> cellNames = valueIndexes.isEmpty() ? names : new ArrayList<>(names);
    Set<String> labels = valueIndexes.isEmpty() ? Set.of() : listLabels(row, names, column -> true);
    for (int index : valueIndexes) {
      cellNames.set(index, new LinkedHashSet<>(names.get(index)));
      cellNames.get(index).addAll(labels);
      cellNames.get(index).addAll(filterLabels);
    }
    List<SqlValue> values = new ArrayList<>(row.size());
    for (int index = 0; index < row.size(); index++) {
      values.add(redactAsAny(cellNames.get(index), row.get(index)));
    }
    return values;
  }

  private SqlValue redactAsAny(Set<String> names, SqlValue value) {
    if (value.type() == SqlValue.Type.ARRAY) {
      return SqlValue.ofArray(
          value.listElements().stream().map(element -> redactAsAny(names, element)).toList());
    }
    return redactValue(selectName(names, value), value);
  }

  /** Prefers a name under which all of {@code value} is replaced, and otherwise takes the first. */
  private String selectName(Set<String> names, SqlValue value) {
    String first = names.iterator().next();
    if (names.size() == 1) {
      return first;
    } else if (names.contains(ColumnLineage.WHOLE_ROW) && isComposite(value)) {
      return SECRET_NAME;
    }
    byte[] bytes =
        value.type() == SqlValue.Type.BINARY
            ? HexFormat.of().parseHex(value.text())
            : value.text().getBytes(StandardCharsets.UTF_8);
    return names.stream()
        .filter(name -> redactor.coversValue(name, bytes))
        .findFirst()
        .orElse(first);
  }

  private SqlValue redactValue(String column, SqlValue value) {
    return switch (value.type()) {
      case TEXT, NUMBER, TIMESTAMP -> {
        byte[] original = value.text().getBytes(StandardCharsets.UTF_8);
        byte[] redacted = redactor.redactField(column, original);
        yield redacted == original
            ? value
            : new SqlValue(value.type(), new String(redacted, StandardCharsets.UTF_8));
      }
      case BINARY ->
          new SqlValue(
              value.type(),
              HexFormat.of()
                  .formatHex(redactor.redactField(column, HexFormat.of().parseHex(value.text()))));
      case ARRAY ->
          SqlValue.ofArray(
              value.listElements().stream().map(element -> redactValue(column, element)).toList());
      default -> value;
    };
  }
}
