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
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Redacts parameters, literals and cells by their column's name and by their content. */
final class SqlRedaction {
  private static final int MAX_CLAUSE_LENGTH = 1024;
  private static final Pattern CLAUSE_BOUNDARY = Pattern.compile("(?i)\\b(?:from|where|and|or)\\b");
  private static final Pattern WORD_SEPARATOR = Pattern.compile("\\W+");
  private static final Pattern COMPARISON_END =
      Pattern.compile("(?i)(?:=|like|\\bin\\b)[\\s\\w(?|]*$");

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
    String template = statement.template();
    Matcher boundary = CLAUSE_BOUNDARY.matcher(template);
    int slotOffset = 0;
    int clauseStart = 0;
    int clauseEnd = 0;
    for (int index = 0; index < columns.length; index++) {
      slotOffset = Math.max(slotOffset, template.indexOf('?', index == 0 ? 0 : slotOffset + 1));
      if (columns[index].isEmpty() && statement.getValue(index).type() == SqlValue.Type.TEXT) {
        while (clauseEnd <= slotOffset && clauseEnd < template.length()) {
          clauseStart = clauseEnd;
          clauseEnd = boundary.find() ? boundary.start() : template.length();
        }
        columns[index] =
            findSecretColumn(
                template.substring(
                    Math.max(clauseStart, slotOffset - MAX_CLAUSE_LENGTH), slotOffset),
                template.substring(
                    slotOffset, Math.min(clauseEnd, slotOffset + MAX_CLAUSE_LENGTH)));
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
   * its clause names. A column of personal data counts only in the same comparison or assignment.
   */
  private String findSecretColumn(String before, String after) {
    String comparison = before.substring(before.lastIndexOf(',') + 1);
    return Stream.concat(
            WORD_SEPARATOR.splitAsStream(before + after).filter(redactor::isSecretField),
            WORD_SEPARATOR
                .splitAsStream(comparison)
                .filter(
                    word ->
                        redactor.isSensitiveField(word)
                            && COMPARISON_END.matcher(comparison).find()))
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
