package io.raceproof.agent.hook.jdbc;

import io.raceproof.agent.redact.Redactor;
import io.raceproof.stores.sql.model.Execution;
import io.raceproof.stores.sql.model.SqlResult;
import io.raceproof.stores.sql.model.SqlStatement;
import io.raceproof.stores.sql.model.SqlValue;
import io.raceproof.stores.sql.model.StatementModel;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** Redacts parameters, literals and cells by their column's name and by their content. */
final class SqlRedaction {
  private final Redactor redactor;

  SqlRedaction(Redactor redactor) {
    this.redactor = redactor;
  }

  Execution redactExecution(Execution execution) {
    SqlStatement statement = redactStatement(execution.statement(), execution.model());
    SqlResult result = execution.result();
    List<List<SqlValue>> rows = new ArrayList<>(result.rows());
    rows.replaceAll(row -> redactRow(row, result.columns(), execution.model()));
    return new Execution(
        statement,
        execution.model(),
        new SqlResult(
            result.errorState(), result.updateCount(), result.truncated(), result.columns(), rows));
  }

  private SqlStatement redactStatement(SqlStatement statement, StatementModel model) {
    String[] columns = model.listSlotColumns(statement.values().size());
    List<SqlValue> values = new ArrayList<>(columns.length);
    String fallbackColumn = null;
    for (int index = 0; index < columns.length; index++) {
      if (columns[index].isEmpty() && statement.getValue(index).type() == SqlValue.Type.TEXT) {
        fallbackColumn =
            fallbackColumn == null ? findRedactedColumn(statement.template()) : fallbackColumn;
        columns[index] = fallbackColumn;
      }
      values.add(redactValue(columns[index], statement.getValue(index)));
    }
    return new SqlStatement(statement.template(), values);
  }

  private List<SqlValue> redactRow(List<SqlValue> row, List<String> labels, StatementModel model) {
    List<SqlValue> values = new ArrayList<>(row.size());
    for (int index = 0; index < row.size(); index++) {
      boolean resolved =
          model.outputs().size() == row.size() && model.outputs().get(index).columns().size() == 1;
      String label = labels.get(index);
      values.add(
          redactValue(
              resolved && !redactor.isSensitiveField(label)
                  ? model.outputs().get(index).columns().get(0).name()
                  : label,
              row.get(index)));
    }
    return values;
  }

  /**
   * A text whose column is unknown, as in {@code crypt(?, password)}, may belong to any column that
   * the statement names.
   */
  private String findRedactedColumn(String template) {
    return Stream.of(template.toLowerCase(Locale.ROOT).split("\\W+", -1))
        .filter(redactor::isSecretField)
        .findFirst()
        .orElse("");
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
