package io.raceproof.stores.sql.model;

import static io.raceproof.stores.sql.model.Expressions.normalizeName;
import static io.raceproof.stores.sql.model.Expressions.toOperand;
import static io.raceproof.stores.sql.model.Expressions.unwrapExpression;

import io.raceproof.stores.sql.model.Condition.Operator;
import io.raceproof.stores.sql.model.StatementModel.ColumnReference;
import io.raceproof.stores.sql.model.StatementModel.JoinCondition;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import net.sf.jsqlparser.expression.BinaryExpression;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.expression.NotExpression;
import net.sf.jsqlparser.expression.operators.conditional.AndExpression;
import net.sf.jsqlparser.expression.operators.conditional.OrExpression;
import net.sf.jsqlparser.expression.operators.relational.Between;
import net.sf.jsqlparser.expression.operators.relational.ComparisonOperator;
import net.sf.jsqlparser.expression.operators.relational.EqualsTo;
import net.sf.jsqlparser.expression.operators.relational.ExpressionList;
import net.sf.jsqlparser.expression.operators.relational.InExpression;
import net.sf.jsqlparser.expression.operators.relational.IsBooleanExpression;
import net.sf.jsqlparser.expression.operators.relational.IsNullExpression;
import net.sf.jsqlparser.schema.Column;
import net.sf.jsqlparser.schema.Table;
import org.jspecify.annotations.Nullable;

/** The tables of one FROM clause. It attributes columns and conditions to them. */
final class QueryScope {
  private static final Map<String, Operator> OPERATORS =
      Map.of(
          "=",
          Operator.EQUAL,
          "<=>",
          Operator.EQUAL,
          "<>",
          Operator.NOT_EQUAL,
          "!=",
          Operator.NOT_EQUAL,
          "<",
          Operator.LESS,
          "<=",
          Operator.AT_MOST,
          ">",
          Operator.GREATER,
          ">=",
          Operator.AT_LEAST);
  private final ModelBuilder model;
  private final @Nullable QueryScope parent;
  private final Map<String, ScanBuilder> scansByAlias = new LinkedHashMap<>();

  private boolean insideWhereClause;

  QueryScope(ModelBuilder model, @Nullable QueryScope parent) {
    this.model = model;
    this.parent = parent;
  }

  void addTable(Table table, TableScan.Role role) {
    scansByAlias.put(
        normalizeName(table.getAlias() == null ? table.getName() : table.getAlias().getName()),
        model.addScan(table, role));
  }

  void markInexact() {
    scansByAlias.values().forEach(scan -> scan.exact = false);
  }

  /** Adds a query's WHERE clause, which also filters the rows of outer joins. */
  void addWhereClause(@Nullable Expression clause) {
    insideWhereClause = true;
    addFilter(clause);
    insideWhereClause = false;
  }

  /** Adds a WHERE or ON clause. */
  void addFilter(@Nullable Expression clause) {
    if (clause == null) {
      return;
    }
    Expression filter = unwrapExpression(clause);
    if (filter instanceof AndExpression conjunction) {
      addFilter(conjunction.getLeftExpression());
      addFilter(conjunction.getRightExpression());
      return;
    }
    if (addColumns(filter, scan -> scan.filterColumns).readsClock()) {
      model.addTrait(StatementModel.Trait.CLOCK_FILTER);
    }
    if (!addConjunct(filter)) {
      markInexact();
      addAlternatives(filter);
    }
  }

  private void addAlternatives(Expression filter) {
    Expression term = unwrapExpression(filter);
    if (term instanceof BinaryExpression pair
        && (term instanceof OrExpression || term instanceof AndExpression)) {
      addAlternatives(pair.getLeftExpression());
      addAlternatives(pair.getRightExpression());
    } else if (term instanceof EqualsTo equality) {
      addAlternative(equality.getLeftExpression(), equality.getRightExpression());
      addAlternative(equality.getRightExpression(), equality.getLeftExpression());
    } else if (term instanceof InExpression in && !in.isNot()) {
      addAlternative(in.getLeftExpression(), in.getRightExpression());
    }
  }

  private void addAlternative(Expression subject, Expression value) {
    if (unwrapExpression(subject) instanceof ExpressionList<?> tuple) {
      tuple.forEach(element -> addAlternative(element, value));
    } else if (unwrapExpression(subject) instanceof Column column) {
      Condition condition =
          new Condition(
              normalizeName(column.getColumnName()), Operator.EQUAL, List.of(toOperand(value)));
      findScans(normalizeName(column.getTableName()))
          .forEach(scan -> scan.alternatives.add(condition));
    }
  }

  /** Adds a GROUP BY, HAVING or ORDER BY expression. */
  void addOrdering(Expression expression) {
    addColumns(expression, scan -> scan.filterColumns);
  }

  /** Adds an expression whose value is returned or stored. */
  void addValue(Expression expression) {
    addColumns(expression, scan -> scan.valueColumns);
  }

  /** Adds an assigned expression. The assignment itself describes what it reads of the target. */
  void addAssignedValue(Expression expression) {
    ExpressionParts parts = ExpressionParts.of(expression);
    parts.getSubqueries().forEach(this::addSubquery);
    for (Column column : parts.getColumns()) {
      String alias = normalizeName(column.getTableName());
      String name = normalizeName(column.getColumnName());
      boolean wholeRow = alias.isEmpty() && scansByAlias.containsKey(name);
      findScans(wholeRow ? name : alias).stream()
          .filter(scan -> scan.index > 0)
          .forEach(scan -> scan.valueColumns.add(wholeRow ? TableScan.ALL_COLUMNS : name));
    }
  }

  /** Returns the subquery's select list. */
  List<StatementModel.Output> addSubquery(net.sf.jsqlparser.statement.select.Select subquery) {
    return model.addQuery(subquery, this, false);
  }

  /** Adds {@code alias.*}, or {@code *} if {@code alias} is empty. */
  List<ColumnReference> addAllColumns(String alias) {
    List<ScanBuilder> scans = findScans(alias);
    scans.forEach(scan -> scan.valueColumns.add(TableScan.ALL_COLUMNS));
    return scans.stream()
        .map(scan -> new ColumnReference(scan.index, TableScan.ALL_COLUMNS))
        .toList();
  }

  ColumnReference resolveColumn(Column column) {
    List<ScanBuilder> scans = findScans(normalizeName(column.getTableName()));
    return new ColumnReference(
        scans.size() == 1 ? scans.get(0).index : -1, normalizeName(column.getColumnName()));
  }

  private ExpressionParts addColumns(
      Expression expression, Function<ScanBuilder, Set<String>> destination) {
    ExpressionParts parts = ExpressionParts.of(expression);
    for (Column column : parts.getColumns()) {
      findScans(normalizeName(column.getTableName()))
          .forEach(scan -> destination.apply(scan).add(normalizeName(column.getColumnName())));
    }
    for (var subquery : parts.getSubqueries()) {
      if (addSubquery(subquery).stream().anyMatch(StatementModel.Output::isAggregate)) {
        model.addTrait(StatementModel.Trait.AGGREGATE_FILTER);
      }
    }
    return parts;
  }

  private List<ScanBuilder> findScans(String alias) {
    if (alias.isEmpty()) {
      return List.copyOf(scansByAlias.values());
    }
    ScanBuilder scan = scansByAlias.get(alias);
    return scan != null ? List.of(scan) : parent == null ? List.of() : parent.findScans(alias);
  }

  /** Returns whether the model expresses {@code conjunct} exactly. */
  private boolean addConjunct(Expression conjunct) {
    if (conjunct instanceof OrExpression) {
      return Expressions.toInList(conjunct).map(this::addConjunct).orElse(false);
    }
    if (conjunct instanceof InExpression in
        && !in.isNot()
        && unwrapExpression(in.getLeftExpression()) instanceof ExpressionList<?> tuple) {
      return addComparison(tuple, Operator.EQUAL, unwrapExpression(in.getRightExpression()));
    }
    if (conjunct instanceof ComparisonOperator comparison) {
      Operator operator = OPERATORS.get(comparison.getStringExpression());
      return operator != null
          && addComparison(
              unwrapExpression(comparison.getLeftExpression()),
              operator,
              unwrapExpression(comparison.getRightExpression()));
    }
    if (conjunct instanceof InExpression in
        && in.getRightExpression() instanceof ExpressionList<?> list) {
      return addCondition(
          in.getLeftExpression(),
          in.isNot() ? Operator.NOT_EQUAL : Operator.EQUAL,
          list.stream().map(Expressions::toOperand).toList());
    }
    if (conjunct instanceof Between range && !range.isNot()) {
      return addComparison(
              range.getLeftExpression(), Operator.AT_LEAST, range.getBetweenExpressionStart())
          && addComparison(
              range.getLeftExpression(), Operator.AT_MOST, range.getBetweenExpressionEnd());
    }
    if (conjunct instanceof IsNullExpression test) {
      return addCondition(
          test.getLeftExpression(),
          test.isNot() || test.isUseNotNull() ? Operator.NOT_EQUAL : Operator.EQUAL,
          List.of(Operand.ofConstant(SqlValue.NULL)));
    }
    if (conjunct instanceof IsBooleanExpression test) {
      return !test.isNot() && addFlag(test.getLeftExpression(), test.isTrue());
    }
    return conjunct instanceof NotExpression negation
        ? addFlag(negation.getExpression(), false)
        : addFlag(conjunct, true);
  }

  private boolean addComparison(Expression left, Operator operator, Expression right) {
    // Hibernate compares a composite key as a tuple.
    if (left instanceof ExpressionList<?> columns && right instanceof ExpressionList<?> values) {
      return operator == Operator.EQUAL
          && columns.size() == values.size()
          && IntStream.range(0, columns.size())
              .allMatch(index -> addComparison(columns.get(index), operator, values.get(index)));
    }
    if (left instanceof Column first && right instanceof Column second) {
      JoinCondition join = new JoinCondition(resolveColumn(first), resolveColumn(second));
      boolean resolved =
          operator == Operator.EQUAL
              && join.left().scanIndex() >= 0
              && join.right().scanIndex() >= 0
              && join.left().scanIndex() != join.right().scanIndex();
      if (resolved) {
        model.addJoin(join);
      }
      return resolved;
    }
    if (right instanceof Column) {
      return addComparison(right, operator.swapSides(), left);
    }
    if (toOperand(left).isKnown() && toOperand(right).isKnown()) {
      // Query builders start with `1 = 1`.
      return operator == Operator.EQUAL;
    }
    Expression value =
        Expressions.findFirstArgument(
                right, operator == Operator.EQUAL ? "lower|upper|any" : "lower|upper")
            .orElse(right);
    Optional<Expression> foldedColumn = Expressions.findFirstArgument(left, "lower|upper");
    return addCondition(
        foldedColumn.orElse(left),
        operator,
        List.of(toOperand(value)),
        foldedColumn.isPresent() && operator == Operator.EQUAL);
  }

  private boolean addFlag(Expression column, boolean value) {
    return addCondition(
        column, Operator.EQUAL, List.of(Operand.ofConstant(SqlValue.ofBoolean(value))));
  }

  private boolean addCondition(Expression subject, Operator operator, List<Operand> operands) {
    return addCondition(subject, operator, operands, false);
  }

  private boolean addCondition(
      Expression subject, Operator operator, List<Operand> operands, boolean ignoresCase) {
    if (!(unwrapExpression(subject) instanceof Column column)
        || !operands.stream().allMatch(Operand::isKnown)) {
      return false;
    }
    String alias = normalizeName(column.getTableName());
    List<ScanBuilder> scans = findScans(alias);
    if (scans.isEmpty() || !(alias.isEmpty() || scansByAlias.containsKey(alias))) {
      return false;
    }
    if (insideWhereClause && scans.size() == 1 && scans.get(0).isOuter()) {
      if (operator == Operator.EQUAL && operands.contains(Operand.ofConstant(SqlValue.NULL))) {
        // An anti-join tests that no row matched, and so depends on all of the joined rows.
        return false;
      }
      scans.get(0).rejectUnmatchedRows();
    }
    scans.forEach(
        scan ->
            scan.conditions.add(
                new Condition(
                    normalizeName(column.getColumnName()), operator, operands, ignoresCase)));
    return true;
  }
}
