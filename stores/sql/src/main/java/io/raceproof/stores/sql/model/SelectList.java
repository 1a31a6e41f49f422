package io.raceproof.stores.sql.model;

import static io.raceproof.stores.sql.model.Expressions.findFirstArgument;
import static io.raceproof.stores.sql.model.Expressions.unwrapDefault;

import io.raceproof.stores.sql.model.StatementModel.ColumnReference;
import io.raceproof.stores.sql.model.StatementModel.Output;
import io.raceproof.stores.sql.model.StatementModel.Output.Form;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import net.sf.jsqlparser.expression.BinaryExpression;
import net.sf.jsqlparser.expression.CaseExpression;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.expression.Function;
import net.sf.jsqlparser.expression.WhenClause;
import net.sf.jsqlparser.expression.operators.arithmetic.Addition;
import net.sf.jsqlparser.expression.operators.arithmetic.Multiplication;
import net.sf.jsqlparser.expression.operators.arithmetic.Subtraction;
import net.sf.jsqlparser.expression.operators.relational.EqualsTo;
import net.sf.jsqlparser.expression.operators.relational.GreaterThan;
import net.sf.jsqlparser.schema.Column;
import net.sf.jsqlparser.statement.select.AllColumns;
import net.sf.jsqlparser.statement.select.AllTableColumns;
import net.sf.jsqlparser.statement.select.Select;

/** Interprets the items of a select list. */
final class SelectList {
  private static final Pattern AGGREGATE_FUNCTION =
      Pattern.compile(
          "count|sum|min|max|avg|every|group_concat|\\w+_agg|json_\\w+agg|(bool|bit)_(and|or)|stddev\\w*|var(iance|_\\w+)");

  private SelectList() {}

  static List<Output> interpretItem(Expression item, QueryScope scope) {
    if (item instanceof AllColumns) {
      String alias =
          item instanceof AllTableColumns qualified
              ? Expressions.normalizeName(qualified.getTable().getName())
              : "";
      return scope.addAllColumns(alias).stream()
          .map(columns -> new Output(Form.COLUMN, List.of(columns)))
          .toList();
    }
    if (unwrapDefault(item) instanceof Select subquery) {
      List<Output> outputs = scope.addSubquery(subquery);
      return outputs.size() == 1
              && outputs.get(0).isAggregate()
              && !outputs.get(0).columns().isEmpty()
          ? outputs
          : List.of(new Output(Form.OTHER, List.of()));
    }
    if (unwrapDefault(item) instanceof Subtraction difference
        && unwrapDefault(difference.getLeftExpression()) instanceof Column minuend
        && listOperands(difference, Subtraction.class, scope).isEmpty()) {
      scope.addValue(minuend);
      Output term = interpretItem(difference.getRightExpression(), scope).get(0);
      return List.of(
          term.isAggregate() && term.minuend() == null
              ? new Output(
                  term.form(),
                  term.columns(),
                  term.assumptions(),
                  scope.resolveColumn(minuend),
                  term.offset())
              : new Output(term.isAggregate() ? Form.OTHER_AGGREGATE : Form.OTHER, List.of()));
    }
    scope.addValue(item);
    if (Expressions.unwrapExpression(item) instanceof Column column) {
      return List.of(new Output(Form.COLUMN, List.of(scope.resolveColumn(column))));
    }
    return List.of(interpretComputation(unwrapDefault(item), scope));
  }

  private static Output interpretComputation(Expression item, QueryScope scope) {
    if (isCount(item)) {
      Expression counted = findFirstArgument(item, "count").orElseThrow();
      ColumnReference column =
          scope.resolveColumn(
              counted instanceof Column named ? named : new Column(TableScan.ALL_COLUMNS));
      return new Output(Form.COUNT, column.scanIndex() < 0 ? List.of() : List.of(column));
    }
    List<ColumnReference> terms = listOperands(item, Subtraction.class, scope);
    if (!terms.isEmpty()) {
      return new Output(Form.BALANCE, terms);
    }
    if (item instanceof Addition sum && Expressions.toOperand(sum.getRightExpression()).isKnown()) {
      Output term = interpretComputation(unwrapDefault(sum.getLeftExpression()), scope);
      if (term.isAggregate() && term.offset() == null) {
        return new Output(
            term.form(),
            term.columns(),
            term.assumptions(),
            null,
            Expressions.toOperand(sum.getRightExpression()));
      }
    }
    if (findFirstArgument(item, "sum").map(SelectList::rewriteIf).orElse(null)
        instanceof CaseExpression choice) {
      return interpretConditionalSum(choice, scope);
    }
    if (isExistenceTest(item)) {
      return new Output(Form.EXISTS, List.of());
    }
    List<ColumnReference> factors =
        findFirstArgument(item, "sum|min|max|avg")
            .map(argument -> listOperands(argument, Multiplication.class, scope))
            .orElse(List.of());
    if (!factors.isEmpty()) {
      return new Output(
          findFirstArgument(item, "sum").isPresent() ? Form.SUM : Form.REPRESENTATIVE, factors);
    }
    return JsonPaths.interpretItem(item, scope)
        .orElseGet(
            () -> new Output(hasAggregate(item) ? Form.OTHER_AGGREGATE : Form.OTHER, List.of()));
  }

  static boolean hasAggregate(Expression expression) {
    return ExpressionParts.of(expression).getFunctionNames().stream()
        .anyMatch(AGGREGATE_FUNCTION.asMatchPredicate());
  }

  /** Rewrites MySQL's {@code IF(test, a, b)} as a CASE. */
  private static Expression rewriteIf(Expression expression) {
    if (!(expression instanceof Function call)
        || findFirstArgument(call, "if").isEmpty()
        || call.getParameters().size() != 3) {
      return expression;
    }
    return new CaseExpression()
        .addWhenClauses(
            new WhenClause()
                .withWhenExpression(call.getParameters().get(0))
                .withThenExpression(call.getParameters().get(1)))
        .withElseExpression(call.getParameters().get(2));
  }

  private static boolean isConstantChoice(CaseExpression choice) {
    return choice.getWhenClauses().size() == 1
        && Stream.concat(
                Stream.of(choice.getWhenClauses().get(0).getThenExpression()),
                Stream.ofNullable(choice.getElseExpression()))
            .allMatch(branch -> Expressions.toOperand(branch).isKnown());
  }

  private static boolean isCount(Expression item) {
    return findFirstArgument(item, "count").isPresent();
  }

  /** Recognizes {@code count(*) > 0}, also inside {@code CASE WHEN ... THEN true}. */
  private static boolean isExistenceTest(Expression item) {
    if (item instanceof CaseExpression choice && choice.getWhenClauses().size() == 1) {
      return isExistenceTest(choice.getWhenClauses().get(0).getWhenExpression());
    }
    return Expressions.unwrapExpression(item) instanceof GreaterThan comparison
        && isCount(comparison.getLeftExpression());
  }

  /**
   * Picks a branch of a sum such as {@code CASE WHEN kind = 'credit' THEN amount ELSE -amount END}
   * that adds a column. A lone branch that adds a constant is taken to count its rows.
   */
  private static Output interpretConditionalSum(CaseExpression choice, QueryScope scope) {
    for (WhenClause branch : choice.getWhenClauses()) {
      List<ColumnReference> factors =
          listOperands(branch.getThenExpression(), Multiplication.class, scope);
      Expression test =
          choice.getSwitchExpression() == null
              ? branch.getWhenExpression()
              : new EqualsTo(choice.getSwitchExpression(), branch.getWhenExpression());
      if ((!factors.isEmpty() || isConstantChoice(choice))
          && test instanceof EqualsTo equality
          && equality.getLeftExpression() instanceof Column column) {
        return new Output(
            factors.isEmpty() ? Form.COUNT : Form.SUM,
            factors,
            List.of(
                Expressions.toAssignment(
                    scope.resolveColumn(column).name(), equality.getRightExpression(), List.of())));
      }
    }
    List<ColumnReference> factors =
        choice.getElseExpression() == null
            ? List.of()
            : listOperands(choice.getElseExpression(), Multiplication.class, scope);
    return new Output(factors.isEmpty() ? Form.OTHER_AGGREGATE : Form.SUM, factors);
  }

  /**
   * Returns the columns that {@code operator} combines, or an empty list if the expression has
   * anything else.
   */
  private static List<ColumnReference> listOperands(
      Expression expression, Class<? extends BinaryExpression> operator, QueryScope scope) {
    if (unwrapDefault(expression) instanceof BinaryExpression operation
        && operator.isInstance(operation)) {
      List<ColumnReference> left = listOperands(operation.getLeftExpression(), operator, scope);
      List<ColumnReference> right = listOperands(operation.getRightExpression(), operator, scope);
      return left.isEmpty() || right.isEmpty()
          ? List.of()
          : Stream.concat(left.stream(), right.stream()).toList();
    }
    return unwrapDefault(expression) instanceof Column column
        ? List.of(scope.resolveColumn(column))
        : List.of();
  }
}
