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
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Redacts parameters, literals and cells by their column's name and by their content. */
final class SqlRedaction {
  private static final int MAX_CLAUSE_LENGTH = 1024;
  private static final Pattern CLAUSE_BOUNDARY = Pattern.compile("(?i)\\b(?:from|where|and|or)\\b");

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
    int slotOffset = -1;
    for (int index = 0; index < columns.length; index++) {
      slotOffset = statement.template().indexOf('?', slotOffset + 1);
      if (columns[index].isEmpty() && statement.getValue(index).type() == SqlValue.Type.TEXT) {
        columns[index] = findSecretColumn(statement.template(), slotOffset);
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
   * its clause names.
   */
  private String findSecretColumn(String template, int slotOffset) {
    int offset = Math.max(0, slotOffset);
    String[] before =
        CLAUSE_BOUNDARY.split(
            template.substring(Math.max(0, offset - MAX_CLAUSE_LENGTH), offset), -1);
    String after =
        CLAUSE_BOUNDARY
            .split(
                template.substring(offset, Math.min(template.length(), offset + MAX_CLAUSE_LENGTH)),
                2)[0];
    return Stream.of((before[before.length - 1] + after).split("\\W+", -1))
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
