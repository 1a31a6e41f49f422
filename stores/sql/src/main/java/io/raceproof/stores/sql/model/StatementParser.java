package io.raceproof.stores.sql.model;

import static io.raceproof.stores.sql.model.Expressions.emptyIfNull;
import static io.raceproof.stores.sql.model.Expressions.normalizeName;

import io.raceproof.stores.sql.model.StatementModel.Assignment;
import io.raceproof.stores.sql.model.StatementModel.Kind;
import io.raceproof.stores.sql.model.TableScan.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.expression.operators.relational.ExpressionList;
import net.sf.jsqlparser.expression.operators.relational.ParenthesedExpressionList;
import net.sf.jsqlparser.parser.ParseException;
import net.sf.jsqlparser.schema.Column;
import net.sf.jsqlparser.statement.Statement;
import net.sf.jsqlparser.statement.delete.Delete;
import net.sf.jsqlparser.statement.insert.Insert;
import net.sf.jsqlparser.statement.insert.InsertConflictAction;
import net.sf.jsqlparser.statement.merge.Merge;
import net.sf.jsqlparser.statement.select.PlainSelect;
import net.sf.jsqlparser.statement.select.Select;
import net.sf.jsqlparser.statement.select.SelectItem;
import net.sf.jsqlparser.statement.select.Values;
import net.sf.jsqlparser.statement.update.Update;
import net.sf.jsqlparser.statement.update.UpdateSet;
import org.jspecify.annotations.Nullable;

/** Builds the model of one statement template. */
final class StatementParser {
  private static final int MAX_TEMPLATE_LENGTH = 64 * 1024;

  private static final List<KeywordRule> KEYWORD_RULES =
      List.of(
          new KeywordRule(".*;.*", Kind.UNPARSED),
          new KeywordRule("(begin|start transaction)\\b.*", Kind.BEGIN),
          new KeywordRule("(commit|end)( work| transaction)?", Kind.COMMIT),
          new KeywordRule("rollback( work| transaction)? to .*", Kind.ROLLBACK_TO_SAVEPOINT),
          new KeywordRule("(rollback|abort)( work| transaction)?", Kind.ROLLBACK),
          new KeywordRule("savepoint .*", Kind.SAVEPOINT),
          // The result of such a statement shows nothing of the rows that it reads.
          new KeywordRule("set (statement |@\\w.*\\bfrom\\b).*", Kind.UNPARSED),
          new KeywordRule("(set|show|reset|release|discard)\\b.*|select \\?|", Kind.SESSION),
          // Hibernate emulates a sequence on MySQL with a table that has the one column next_val.
          new KeywordRule(
              "select (nextval ?\\(|next value for |next_val as id_val from ).*|update \\S+ set next_val ?= ?\\? where next_val ?= ?\\?",
              Kind.SEQUENCE));
  private static final Pattern ADVISORY_LOCK =
      Pattern.compile("(?i)\\b(pg_\\w*advisory\\w+|get_lock|release_lock) ?\\(");

  private static final Pattern UNKNOWN_FUNCTION =
      Pattern.compile(
          """
          (?ix) \\b(?!(concat | current_\\w+ | currval | database | found_rows | gen_random_uuid | last_insert_id
            | lastval | now | replace | row_count | set_config | sysdate | unix_timestamp | uuid | version)\\b)
          \\w+["`]?\\x20?\\(
          """);

  private static final Pattern USER_VARIABLE = Pattern.compile("(?i)set @\\w");

  /** MariaDB's prefix that sets variables for one statement. */
  private static final Pattern SETTINGS_PREFIX = Pattern.compile("(?i)set statement [^;]*? for ");

  private final ModelBuilder model = new ModelBuilder();
  private final QueryScope scope = new QueryScope(model, null);

  private StatementParser() {}

  static StatementModel parseTemplate(String template) {
    if (template.length() > MAX_TEMPLATE_LENGTH) {
      return StatementModel.ofKind(Kind.UNPARSED);
    }
    Matcher prefix = SETTINGS_PREFIX.matcher(template);
    return prefix.lookingAt()
        ? parseStatement(
            template.substring(prefix.end()), prefix.group().split("\\?", -1).length - 1)
        : parseStatement(template, 0);
  }

  private static StatementModel parseStatement(String template, int firstSlotIndex) {

    for (KeywordRule rule : KEYWORD_RULES) {
      if (rule.pattern.matcher(template).matches()) {
        return StatementModel.ofKind(
            rule.kind == Kind.SESSION && USER_VARIABLE.matcher(template).lookingAt()
                ? classifyFunctionCalls(template)
                : rule.kind);
      }
    }
    try {
      StatementModel parsed = new StatementParser().interpretTemplate(template, firstSlotIndex);
      return parsed.kind() == Kind.SELECT
              && parsed.scans().isEmpty()
              && !ADVISORY_LOCK.matcher(template).find()
          ? StatementModel.ofKind(classifyFunctionCalls(template))
          : parsed;
    } catch (ParseException | RuntimeException | StackOverflowError unsupported) {
      return StatementModel.ofKind(Kind.UNPARSED);
    }
  }

  /** A query without a table may call a routine that writes. */
  private static Kind classifyFunctionCalls(String template) {
    return UNKNOWN_FUNCTION.matcher(template).find() ? Kind.UNPARSED : Kind.SESSION;
  }

  private StatementModel interpretTemplate(String template, int firstSlotIndex)
      throws ParseException {
    SqlSyntax.SyntaxTree tree = SqlSyntax.parseTree(template, firstSlotIndex);
    Statement statement = tree.statement();
    if (statement instanceof Merge merge) {
      Optional<String> insert = MergeRewriter.toInsert(merge);
      if (insert.isPresent()) {
        model.addTrait(StatementModel.Trait.MERGE);
        return interpretTemplate(insert.get(), 0);
      }
    }
    StatementModel parsed =
        interpretStatement(statement, template.regionMatches(true, 0, "replace ", 0, 8));
    if (parsed.kind() == Kind.UNPARSED) {
      return parsed;
    }
    model.addRemainingQueries(tree.root(), scope);
    return model.build(parsed.kind(), parsed.insertedRows(), parsed.assignments());
  }

  private StatementModel interpretStatement(Statement statement, boolean replacesRows) {
    if (statement instanceof Select select) {
      model.addQuery(select, null, true);
      return model.build(Kind.SELECT, List.of(), List.of());
    }
    if (statement instanceof Update update) {
      return interpretUpdate(update);
    }
    if (statement instanceof Delete delete) {
      return interpretDelete(delete);
    }
    return statement instanceof Insert insert
        ? interpretInsert(insert, replacesRows)
        : StatementModel.ofKind(Kind.UNPARSED);
  }

  private StatementModel interpretUpdate(Update update) {
    scope.addTable(update.getTable(), Role.TARGET);
    model.addWithItems(update.getWithItemsList());
    model.addSources(null, update.getStartJoins(), scope, Role.SUBQUERY);
    model.addSources(update.getFromItem(), update.getJoins(), scope, Role.SUBQUERY);
    scope.addFilter(update.getWhere());
    model.setLimit(update.getLimit());
    return model.build(
        Kind.UPDATE, List.of(), interpretAssignments(update.getUpdateSets(), List.of()));
  }

  private StatementModel interpretDelete(Delete delete) {
    scope.addTable(delete.getTable(), Role.TARGET);
    model.addWithItems(delete.getWithItemsList());
    model.addSources(null, delete.getJoins(), scope, Role.SUBQUERY);
    emptyIfNull(delete.getUsingFromItemList())
        .forEach(source -> model.addSources(source, null, scope, Role.SUBQUERY));
    emptyIfNull(delete.getTables())
        .forEach(table -> requireTargetColumn(new Column(table, TableScan.ALL_COLUMNS)));
    scope.addFilter(delete.getWhere());
    model.setLimit(delete.getLimit());
    return model.build(Kind.DELETE, List.of(), List.of());
  }

  private StatementModel interpretInsert(Insert insert, boolean replacesRows) {
    scope.addTable(insert.getTable(), Role.TARGET);
    model.addWithItems(insert.getWithItemsList());
    List<List<Assignment>> rows = interpretInsertedRows(insert);
    InsertConflictAction conflictAction = insert.getConflictAction();
    List<Assignment> assignments =
        replacesRows
            ? rows.get(0)
            : interpretAssignments(
                conflictAction == null
                    ? insert.getDuplicateUpdateSets()
                    : conflictAction.getUpdateSets(),
                rows.get(0));
    if (conflictAction != null && conflictAction.getWhereExpression() != null) {
      scope.addOrdering(conflictAction.getWhereExpression());
    }
    boolean conditional =
        conflictAction != null
            || insert.isModifierIgnore()
            || (insert.getSelect() instanceof PlainSelect source && source.getWhere() != null);
    return model.build(
        !assignments.isEmpty() ? Kind.UPSERT : conditional ? Kind.CONDITIONAL_INSERT : Kind.INSERT,
        rows,
        assignments);
  }

  private List<List<Assignment>> interpretInsertedRows(Insert insert) {
    Select source = insert.getSelect();
    if (source == null) {
      return List.of(interpretAssignments(insert.getSetUpdateSets(), List.of()));
    }
    if (source instanceof Values values) {
      ExpressionList<?> list = values.getExpressions();
      ExpressionParts.of(list)
          .getSubqueries()
          .forEach(subquery -> model.addQuery(subquery, null, false));
      return list instanceof ParenthesedExpressionList
          ? List.of(interpretRow(insert, list))
          : list.stream()
              .map(
                  row ->
                      interpretRow(
                          insert, row instanceof ExpressionList<?> cells ? cells : List.of(row)))
              .toList();
    }
    model.addQuery(source, null, false);
    return List.of(
        source instanceof PlainSelect select
            ? interpretRow(
                insert,
                select.getSelectItems().stream()
                    .<Expression>map(SelectItem::getExpression)
                    .toList())
            : List.of());
  }

  private static List<Assignment> interpretRow(Insert insert, List<? extends Expression> cells) {
    return IntStream.range(0, cells.size())
        .mapToObj(
            index ->
                new Assignment(
                    insert.getColumns() == null
                        ? "#" + index
                        : normalizeName(insert.getColumns().get(index).getColumnName()),
                    Assignment.Mode.SET,
                    Expressions.toOperand(cells.get(index))))
        .toList();
  }

  private List<Assignment> interpretAssignments(
      @Nullable List<UpdateSet> clauses, List<Assignment> proposedRow) {
    List<Assignment> assignments = new ArrayList<>();
    for (UpdateSet clause : emptyIfNull(clauses)) {
      scope.addAssignedValue(clause.getValues());
      for (int index = 0; index < clause.getColumns().size(); index++) {
        Expression value = clause.getValue(Math.min(index, clause.getValues().size() - 1));
        assignments.add(
            Expressions.toAssignment(
                requireTargetColumn(clause.getColumn(index)), value, proposedRow));
      }
    }
    return List.copyOf(assignments);
  }

  private String requireTargetColumn(Column column) {
    StatementModel.ColumnReference reference = scope.resolveColumn(column);
    if (reference.scanIndex() > 0) {
      throw new UnsupportedOperationException("write to joined table " + column.getTableName());
    }
    return reference.name();
  }

  private record KeywordRule(Pattern pattern, Kind kind) {
    KeywordRule(String regex, Kind kind) {
      this(Pattern.compile(regex, Pattern.CASE_INSENSITIVE), kind);
    }
  }
}
