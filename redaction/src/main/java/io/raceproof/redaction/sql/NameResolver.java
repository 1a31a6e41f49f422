package io.raceproof.redaction.sql;

import io.raceproof.redaction.Redactor;
import io.raceproof.redaction.SiblingNames;
import io.raceproof.stores.sql.model.Execution;
import io.raceproof.stores.sql.model.SqlStatement;
import io.raceproof.stores.sql.model.SqlValue;
import io.raceproof.stores.sql.model.StatementModel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds the names of one statement's slots and result columns. Not thread-safe. */
final class NameResolver {
  private static final int MAX_CLAUSE_LENGTH = 1024;
  private static final Pattern CLAUSE_BOUNDARY = Pattern.compile("(?i)\\b(?:from|where|and|or)\\b");
  private static final Pattern WORD_SEPARATOR = Pattern.compile("\\W+");

  /**
   * Syntax under which the model's column may be an alias or a document with named parts, or a slot
   * may be a cipher's key. The last alternative is a table function or a table with a column list.
   */
  private static final Pattern INDIRECT_NAME =
      Pattern.compile(
          "(?i).select\\b|returning|json|hstore|crypt|hmac|[-#]>|\\["
              + "|(?:\\b(?:from|join|lateral|using)|,) ?[\\w.\"`]++(?: as\\b)?+(?: (?!where\\b|on\\b)[\\w\"]++)?+ ?\\(");

  private static final Pattern INSERT = Pattern.compile("(?i)\\binsert\\b");
  private static final Pattern WRITE = Pattern.compile("(?i)\\b(?:insert|merge|replace|set)\\b");
  private static final Pattern INDIRECT_SOURCE =
      Pattern.compile("(?i)\\( ?(?:values|select)\\b|\\b(?:from|using|join) \\w+ ?\\(");
  private static final int MAX_OPERATOR_LENGTH = 8;
  private static final Pattern COMPARED_SLOT = Pattern.compile("(?i)(?:[=<>]|like|\\bin) ?\\(?$");

  private final Redactor redactor;
  private final Function<String, SchemaNames> catalog;
  private boolean dependentOnData;

  NameResolver(Redactor redactor, Function<String, SchemaNames> schemaLookup) {
    this.redactor = redactor;
    catalog =
        schema -> {
          dependentOnData = true;
          return schemaLookup.apply(schema);
        };
  }

  /** Whether a name so far came from the catalog or from the text of a slot's value. */
  boolean isDependentOnData() {
    return dependentOnData;
  }

  /** Splits the slots by inserted row if each row has as many. Otherwise they are one row. */
  static List<Integer> listRowEnds(StatementModel model, int slotCount) {
    List<List<StatementModel.Assignment>> rows = model.insertedRows();
    if (rows.size() < 2 || slotCount % rows.size() != 0) {
      return List.of(slotCount);
    }
    List<Integer> ends = new ArrayList<>();
    int rowLength = slotCount / rows.size();
    for (List<StatementModel.Assignment> row : rows) {
      int start = ends.size() * rowLength;
      if (row.stream()
          .mapToInt(cell -> cell.operand().slotIndex())
          .anyMatch(index -> index >= 0 && (index < start || index >= start + rowLength))) {
        return List.of(slotCount);
      }
      ends.add(start + rowLength);
    }
    return ends;
  }

  List<Set<String>> listSlotNames(SqlStatement statement, StatementModel model) {
    String[] columns = model.listSlotColumns(statement.values().size());
    List<Set<String>> names = new ArrayList<>(columns.length);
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
                ? SqlRedaction.SECRET_NAME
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
                    Math.max(clauseStart, slotOffset - MAX_CLAUSE_LENGTH),
                    Math.min(clauseEnd, slotOffset + MAX_CLAUSE_LENGTH)));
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
      names.add(new LinkedHashSet<>(List.of(columns[index])));
      if (sourceCell) {
        names.get(index).addAll(writtenColumns);
      }
    }
    if (Arrays.asList(positionalNames).contains("") || INDIRECT_NAME.matcher(template).find()) {
      SlotSources.addNames(createLineage(statement), names);
    }
    return names;
  }

  private ColumnLineage createLineage(SqlStatement statement) {
    Set<String> mapNames =
        LabeledColumns.listMapNames(WORD_SEPARATOR.splitAsStream(statement.template()));
    return new ColumnLineage(
        statement.template(),
        slotIndex -> {
          dependentOnData = true;
          return slotIndex < statement.values().size() ? statement.getValue(slotIndex).text() : "";
        },
        name -> isRelevantName(name) || mapNames.contains(name),
        catalog);
  }

  private boolean isRelevantName(String name) {
    return redactor.isSensitiveField(name)
        || SiblingNames.isLabelField(name)
        || SiblingNames.isValueField(name);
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

  List<Set<String>> listOutputNames(Execution execution) {
    List<String> labels = execution.result().columns();
    List<StatementModel.Output> outputs = execution.model().outputs();
    boolean indirect = INDIRECT_NAME.matcher(execution.statement().template()).find();
    ColumnLineage lineage = null;
    List<Set<String>> names = new ArrayList<>(labels.size());
    for (int index = 0; index < labels.size(); index++) {
      Set<String> columnNames = new LinkedHashSet<>();
      boolean modeled = outputs.size() == labels.size() && outputs.get(index).columns().size() == 1;
      if (modeled && outputs.get(index).form() != StatementModel.Output.Form.COUNT) {
        columnNames.add(outputs.get(index).columns().get(0).name());
      }
      columnNames.add(labels.get(index));
      if (indirect || !modeled || SqlRedaction.hasCompositeCell(execution, index)) {
        lineage = lineage != null ? lineage : createLineage(execution.statement());
        columnNames.addAll(lineage.findOutputSources(labels, index));
      }
      names.add(columnNames);
    }
    return names;
  }

  /**
   * A text whose column is unknown, as in {@code crypt(?, password)}, may belong to any secret
   * column that its clause names.
   */
  private String findSecretColumn(String clause) {
    return WORD_SEPARATOR
        .splitAsStream(clause)
        .filter(redactor::isSecretField)
        .findFirst()
        .orElse("");
  }
}
