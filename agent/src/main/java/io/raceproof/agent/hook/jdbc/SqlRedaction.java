package io.raceproof.agent.hook.jdbc;

import io.raceproof.agent.redact.Redactor;
import io.raceproof.stores.sql.model.Execution;
import io.raceproof.stores.sql.model.SqlResult;
import io.raceproof.stores.sql.model.SqlStatement;
import io.raceproof.stores.sql.model.SqlValue;
import io.raceproof.stores.sql.model.StatementModel;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;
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

  private static final Pattern INSERT = Pattern.compile("(?i)\\binsert\\b");
  private static final Pattern WRITE = Pattern.compile("(?i)\\b(?:insert|merge|replace|set)\\b");
  private static final Pattern INDIRECT_SOURCE =
      Pattern.compile("(?i)\\( ?(?:values|select)\\b|\\b(?:from|using|join) \\w+ ?\\(");
  private static final int MAX_OPERATOR_LENGTH = 8;
  private static final Pattern COMPARED_SLOT = Pattern.compile("(?i)(?:[=<>]|like|\\bin) ?\\(?$");

  /** A text whose name the catalog does not give may be a secret. */
  private static final String SECRET_NAME = "secret";

  private final Redactor redactor;
  private final Function<String, SchemaNames> catalog;

  SqlRedaction(Redactor redactor, Function<String, SchemaNames> catalog) {
    this.catalog = catalog;
    this.redactor = redactor;
  }

  Execution redactExecution(Execution execution) {
    SqlStatement statement = redactStatement(execution.statement(), execution.model());
    SqlResult result = execution.result();
    List<List<SqlValue>> rows = new ArrayList<>(result.rows());
    if (!rows.isEmpty()) {
      List<OutputName> names = listOutputNames(execution);
      rows.replaceAll(row -> redactRow(row, names));
    }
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
    String[] positionalNames = listPositionalNames(template, model, columns);
    List<String> writtenColumns = listIndirectColumns(template);
    Matcher boundary = CLAUSE_BOUNDARY.matcher(template);
    int slotOffset = 0;
    int clauseStart = 0;
    int clauseEnd = 0;
    for (int index = 0; index < columns.length; index++) {
      slotOffset = Math.max(slotOffset, template.indexOf('?', index == 0 ? 0 : slotOffset + 1));
      boolean text = statement.getValue(index).type() == SqlValue.Type.TEXT;
      // A number inside an expression, such as a hash's cost, is no value of the column.
      if (columns[index].startsWith("#") || text || !model.kind().isInsert()) {
        columns[index] =
            text && positionalNames[index].equals(PositionalNames.UNKNOWN_NAME)
                ? SECRET_NAME
                : positionalNames[index];
      }
      if (columns[index].isEmpty() && text) {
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
      SqlValue value = statement.getValue(index);
      boolean sourceCell =
          !writtenColumns.isEmpty()
              && columns[index].isEmpty()
              && (text || value.type() == SqlValue.Type.ARRAY)
              && !COMPARED_SLOT
                  .matcher(template)
                  .region(Math.max(0, slotOffset - MAX_OPERATOR_LENGTH), slotOffset)
                  .find();
      values.add(
          sourceCell ? redactAsAny(writtenColumns, value) : redactValue(columns[index], value));
    }
    return new SqlStatement(statement.template(), values);
  }

  private String[] listPositionalNames(String template, StatementModel model, String[] columns) {
    String[] names = columns.clone();
    if (model.kind().isInsert() || model.kind() == StatementModel.Kind.UNPARSED) {
      Arrays.setAll(names, index -> columns[index].startsWith("#") ? "" : columns[index]);
      if (Arrays.asList(names).contains("")) {
        PositionalNames.resolveSlots(template, names, catalog);
      }
    } else if (Arrays.asList(names).contains("") && INSERT.matcher(template).find()) {
      PositionalNames.resolveInsertedSlots(template, names, catalog);
    }
    if (Arrays.asList(names).contains("")) {
      PositionalNames.resolveDerivedTables(template, names, redactor::isSensitiveField);
    }
    return names;
  }

  /**
   * Returns the sensitive columns of a write whose values come through a subquery or a function.
   * Any of its texts that has no name may go to one of them.
   */
  private List<String> listIndirectColumns(String template) {
    return INDIRECT_SOURCE.matcher(template).find() && WRITE.matcher(template).find()
        ? WORD_SEPARATOR
            .splitAsStream(template)
            .distinct()
            .filter(redactor::isSensitiveField)
            .toList()
        : List.of();
  }

  private SqlValue redactAsAny(List<String> columns, SqlValue value) {
    if (value.type() == SqlValue.Type.ARRAY) {
      return SqlValue.ofArray(
          value.listElements().stream().map(element -> redactAsAny(columns, element)).toList());
    }
    return columns.stream()
        .map(column -> redactValue(column, value))
        .filter(redacted -> !redacted.equals(value))
        .findFirst()
        .orElse(value);
  }

  private List<OutputName> listOutputNames(Execution execution) {
    List<String> labels = execution.result().columns();
    List<StatementModel.Output> outputs = execution.model().outputs();
    List<String> mentioned = null;
    List<OutputName> names = new ArrayList<>(labels.size());
    for (int index = 0; index < labels.size(); index++) {
      String name = labels.get(index);
      String textName = "";
      if (!redactor.isSensitiveField(name)) {
        if (outputs.size() == labels.size() && outputs.get(index).columns().size() == 1) {
          name = outputs.get(index).columns().get(0).name();
        } else {
          mentioned =
              mentioned != null
                  ? mentioned
                  : PositionalNames.listOutputNames(
                      execution.statement().template(), redactor::isSensitiveField);
          textName = mentioned.size() == labels.size() ? mentioned.get(index) : "";
        }
      }
      names.add(new OutputName(name, textName.isEmpty() ? name : textName));
    }
    return names;
  }

  private List<SqlValue> redactRow(List<SqlValue> row, List<OutputName> names) {
    List<SqlValue> values = new ArrayList<>(row.size());
    for (int index = 0; index < row.size(); index++) {
      SqlValue value = row.get(index);
      OutputName name = names.get(index);
      values.add(
          redactValue(
              value.type() == SqlValue.Type.TEXT ? name.forText : name.forOtherTypes, value));
    }
    return values;
  }

  /** {@code lower(last_name)} holds personal data, and {@code count(last_name)} does not. */
  private record OutputName(String forOtherTypes, String forText) {}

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
