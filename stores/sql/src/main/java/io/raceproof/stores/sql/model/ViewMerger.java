package io.raceproof.stores.sql.model;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.expression.operators.conditional.AndExpression;
import net.sf.jsqlparser.expression.operators.relational.ParenthesedExpressionList;
import net.sf.jsqlparser.parser.ParseException;
import net.sf.jsqlparser.schema.Column;
import net.sf.jsqlparser.statement.select.AllColumns;
import net.sf.jsqlparser.statement.select.PlainSelect;
import net.sf.jsqlparser.statement.select.SelectItem;
import net.sf.jsqlparser.util.deparser.ExpressionDeParser;
import net.sf.jsqlparser.util.deparser.SelectDeParser;
import net.sf.jsqlparser.util.deparser.StatementDeParser;

/** Models a query of one view as the equivalent query of the view's tables. */
public final class ViewMerger {
  /** The clauses that apply to a view's rows before the query's filter does. */
  private static final Pattern UNMERGEABLE_VIEW =
      Pattern.compile("(?i)\\b(distinct|having|limit|offset|fetch|over|with|rollup)\\b");

  private static final Pattern SUBQUERY = Pattern.compile("(?i)\\bselect\\b.*\\bselect\\b");

  private ViewMerger() {}

  /** Returns nothing if the two cannot be merged. The view's literals follow the query's values. */
  public static Optional<Execution> mergeView(Execution query, SqlTemplate view) {
    SqlStatement statement = query.statement();
    if (query.model().kind() != StatementModel.Kind.SELECT
        || query.model().scans().size() != 1
        || SUBQUERY.matcher(statement.template()).find()
        || UNMERGEABLE_VIEW.matcher(view.text()).find()) {
      return Optional.empty();
    }
    try {
      if (SqlSyntax.parseTemplate(statement.template(), 0) instanceof PlainSelect outer
          && SqlSyntax.parseTemplate(view.text(), statement.values().size())
              instanceof PlainSelect inner) {
        return mergeQueries(outer, inner)
            .map(StatementParser::parseTemplate)
            .filter(model -> model.kind() == StatementModel.Kind.SELECT)
            .map(
                model ->
                    new Execution(
                        new SqlStatement(
                            statement.template(),
                            Stream.concat(statement.values().stream(), view.slots().stream())
                                .toList()),
                        model,
                        query.result()));
      }
      return Optional.empty();
    } catch (ParseException unsupported) {
      return Optional.empty();
    }
  }

  private static Optional<String> mergeQueries(PlainSelect outer, PlainSelect inner)
      throws ParseException {
    if (!(SqlSyntax.parseTemplate(replaceColumns(outer, inner), 0) instanceof PlainSelect merged)) {
      return Optional.empty();
    }
    Expression filter = merged.getWhere();
    if (isAggregating(inner)
        && (isAggregating(outer) || (filter != null && SelectList.hasAggregate(filter)))) {
      return Optional.empty();
    }
    if (merged.getSelectItems().stream()
        .anyMatch(item -> item.getExpression() instanceof AllColumns)) {
      if (merged.getSelectItems().size() > 1) {
        return Optional.empty();
      }
      merged.setSelectItems(inner.getSelectItems());
    }
    merged.setFromItem(inner.getFromItem());
    merged.setJoins(inner.getJoins());
    if (inner.getGroupBy() != null) {
      merged.setGroupByElement(inner.getGroupBy());
    }
    merged.setWhere(
        Stream.concat(Stream.ofNullable(filter), Stream.ofNullable(inner.getWhere()))
            .<Expression>map(condition -> new ParenthesedExpressionList<>(List.of(condition)))
            .reduce(AndExpression::new)
            .orElse(null));
    return Optional.of(merged.toString());
  }

  private static boolean isAggregating(PlainSelect query) {
    return query.getGroupBy() != null
        || query.getSelectItems().stream()
            .anyMatch(item -> SelectList.hasAggregate(item.getExpression()));
  }

  /** Returns {@code outer} with the expression of {@code inner} in place of each of its columns. */
  private static String replaceColumns(PlainSelect outer, PlainSelect inner) {
    Map<String, String> expressionsByName = new HashMap<>();
    for (SelectItem<?> item : inner.getSelectItems()) {
      Expression expression = item.getExpression();
      String name =
          item.getAlias() != null
              ? item.getAlias().getName()
              : expression instanceof Column column ? column.getColumnName() : "";
      expressionsByName.put(
          Expressions.normalizeName(name),
          expression instanceof Column ? expression.toString() : "(" + expression + ")");
    }
    StringBuilder text = new StringBuilder();
    ExpressionDeParser expressions =
        new ExpressionDeParser() {
          @Override
          public <S> StringBuilder visit(Column column, S context) {
            return text.append(
                expressionsByName.getOrDefault(
                    Expressions.normalizeName(column.getColumnName()), column.toString()));
          }
        };
    outer.accept(new StatementDeParser(expressions, new SelectDeParser(), text), null);
    return text.toString();
  }
}
