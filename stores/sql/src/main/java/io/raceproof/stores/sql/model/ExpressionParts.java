package io.raceproof.stores.sql.model;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import net.sf.jsqlparser.expression.AnalyticExpression;
import net.sf.jsqlparser.expression.AnyComparisonExpression;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.expression.ExpressionVisitorAdapter;
import net.sf.jsqlparser.expression.Function;
import net.sf.jsqlparser.expression.TimeKeyExpression;
import net.sf.jsqlparser.schema.Column;
import net.sf.jsqlparser.statement.select.ParenthesedSelect;
import net.sf.jsqlparser.statement.select.Select;
import org.jspecify.annotations.Nullable;

/** The columns, functions and outermost subqueries of an expression. */
final class ExpressionParts extends ExpressionVisitorAdapter<@Nullable Void> {
  private static final Pattern CLOCK_FUNCTION =
      Pattern.compile(
          "now|sysdate|curdate|localtimestamp|current_(date|time)|(current|clock|statement|transaction|utc|unix)_timestamp");
  private final List<Column> columns = new ArrayList<>();
  private final List<Select> subqueries = new ArrayList<>();
  private final List<String> functionNames = new ArrayList<>();

  static ExpressionParts of(Expression expression) {
    ExpressionParts parts = new ExpressionParts();
    expression.accept(parts);
    return parts;
  }

  List<Column> getColumns() {
    return columns;
  }

  List<Select> getSubqueries() {
    return subqueries;
  }

  List<String> getFunctionNames() {
    return functionNames;
  }

  boolean readsClock() {
    return functionNames.stream().anyMatch(CLOCK_FUNCTION.asMatchPredicate());
  }

  @Override
  public <S> @Nullable Void visit(Column column, S context) {
    String name = Expressions.normalizeName(column.getColumnName());
    if (name.equals("localtimestamp")) {
      functionNames.add(name);
    } else if (!name.equals("default")) {
      columns.add(column);
    }
    return null;
  }

  @Override
  public <S> @Nullable Void visit(Function function, S context) {
    functionNames.add(Expressions.normalizeName(function.getName()));
    return super.visit(function, context);
  }

  @Override
  public <S> @Nullable Void visit(AnalyticExpression aggregate, S context) {
    if (aggregate.getFilterExpression() != null) {
      functionNames.add(Expressions.normalizeName(aggregate.getName()));
      aggregate.getFilterExpression().accept(this);
    }
    return super.visit(aggregate, context);
  }

  @Override
  public <S> @Nullable Void visit(TimeKeyExpression clock, S context) {
    functionNames.add("now");
    return null;
  }

  @Override
  public <S> @Nullable Void visit(AnyComparisonExpression comparison, S context) {
    return visit(comparison.getSelect(), context);
  }

  @Override
  public <S> @Nullable Void visit(ParenthesedSelect subquery, S context) {
    return visit((Select) subquery, context);
  }

  @Override
  public <S> @Nullable Void visit(Select subquery, S context) {
    subqueries.add(subquery);
    return null;
  }
}
