package io.raceproof.protocol.sql;

import static io.raceproof.protocol.sql.Expressions.findFirstArgument;
import static io.raceproof.protocol.sql.Expressions.unwrapDefault;

import io.raceproof.protocol.sql.StatementModel.ColumnReference;
import io.raceproof.protocol.sql.StatementModel.Output;
import io.raceproof.protocol.sql.StatementModel.Output.Form;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import net.sf.jsqlparser.expression.CaseExpression;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.expression.operators.arithmetic.Multiplication;
import net.sf.jsqlparser.expression.operators.relational.GreaterThan;
import net.sf.jsqlparser.schema.Column;
import net.sf.jsqlparser.statement.select.AllColumns;
import net.sf.jsqlparser.statement.select.AllTableColumns;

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
    scope.addValue(item);
    if (Expressions.unwrapExpression(item) instanceof Column column) {
      return List.of(new Output(Form.COLUMN, List.of(scope.resolveColumn(column))));
    }
    return List.of(interpretComputation(unwrapDefault(item), scope));
  }

  private static Output interpretComputation(Expression item, QueryScope scope) {
    if (isCount(item)) {
      return new Output(Form.COUNT, List.of());
    }
    if (isExistenceTest(item)) {
      return new Output(Form.EXISTS, List.of());
    }
    List<ColumnReference> factors =
        findFirstArgument(item, "sum|min|max|avg")
            .map(argument -> listFactors(argument, scope))
            .orElse(List.of());
    if (!factors.isEmpty()) {
      return new Output(
          findFirstArgument(item, "sum").isPresent() ? Form.SUM : Form.REPRESENTATIVE, factors);
    }
    boolean aggregate =
        ExpressionParts.of(item).getFunctionNames().stream()
            .anyMatch(AGGREGATE_FUNCTION.asMatchPredicate());
    return new Output(aggregate ? Form.OTHER_AGGREGATE : Form.OTHER, List.of());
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

  /** Returns the columns of a product of columns, or an empty list for any other expression. */
  private static List<ColumnReference> listFactors(Expression expression, QueryScope scope) {
    if (unwrapDefault(expression) instanceof Multiplication product) {
      List<ColumnReference> left = listFactors(product.getLeftExpression(), scope);
      List<ColumnReference> right = listFactors(product.getRightExpression(), scope);
      return left.isEmpty() || right.isEmpty()
          ? List.of()
          : Stream.concat(left.stream(), right.stream()).toList();
    }
    return unwrapDefault(expression) instanceof Column column
        ? List.of(scope.resolveColumn(column))
        : List.of();
  }
}
