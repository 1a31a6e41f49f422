package io.raceproof.stores.sql.model;

import static io.raceproof.stores.sql.model.Expressions.emptyIfNull;
import static io.raceproof.stores.sql.model.Expressions.normalizeName;
import static io.raceproof.stores.sql.model.Expressions.unwrapExpression;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.sf.jsqlparser.expression.Alias;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.expression.operators.conditional.AndExpression;
import net.sf.jsqlparser.expression.operators.relational.EqualsTo;
import net.sf.jsqlparser.expression.operators.relational.IsNullExpression;
import net.sf.jsqlparser.expression.operators.relational.ParenthesedExpressionList;
import net.sf.jsqlparser.schema.Column;
import net.sf.jsqlparser.statement.merge.Merge;
import net.sf.jsqlparser.statement.merge.MergeDelete;
import net.sf.jsqlparser.statement.merge.MergeInsert;
import net.sf.jsqlparser.statement.merge.MergeOperation;
import net.sf.jsqlparser.statement.merge.MergeSide;
import net.sf.jsqlparser.statement.merge.MergeUpdate;
import net.sf.jsqlparser.statement.select.FromItem;
import net.sf.jsqlparser.statement.select.ParenthesedFromItem;
import net.sf.jsqlparser.statement.select.ParenthesedSelect;
import net.sf.jsqlparser.statement.select.PlainSelect;
import net.sf.jsqlparser.statement.select.SelectItem;
import net.sf.jsqlparser.statement.select.Values;
import net.sf.jsqlparser.statement.update.UpdateSet;
import net.sf.jsqlparser.util.deparser.ExpressionDeParser;
import net.sf.jsqlparser.util.deparser.SelectDeParser;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites a MERGE of one row of values as the INSERT that has the same model. Its match is a
 * subquery, because it sees no uncommitted row.
 */
final class MergeRewriter {
  private final String sourceAlias;
  private final Map<String, Expression> sourceValues = new HashMap<>();

  private MergeRewriter(Alias alias, List<SelectItem<?>> sourceRow) {
    sourceAlias = normalizeName(alias.getName());
    List<Alias.AliasColumn> names = emptyIfNull(alias.getAliasColumns());
    for (int index = 0; index < sourceRow.size(); index++) {
      SelectItem<?> item = sourceRow.get(index);
      sourceValues.put(
          normalizeName(index < names.size() ? names.get(index).name : item.getAliasName()),
          item.getExpression());
    }
  }

  /** Returns the INSERT's text, or nothing if {@code merge} has another form. */
  static Optional<String> toInsert(Merge merge) {
    FromItem source = merge.getFromItem();
    List<SelectItem<?>> sourceRow = findSingleRow(source);
    return sourceRow.isEmpty()
            || source.getAlias() == null
            || !emptyIfNull(merge.getWithItemsList()).isEmpty()
            || merge.getReturningClause() != null
        ? Optional.empty()
        : new MergeRewriter(source.getAlias(), sourceRow).rewriteMerge(merge);
  }

  /** Returns an empty list unless {@code source} always has exactly one row. */
  private static List<SelectItem<?>> findSingleRow(FromItem source) {
    if (source instanceof ParenthesedSelect nested) {
      return findSingleRow(nested.getSelect());
    }
    if (source instanceof ParenthesedFromItem nested && emptyIfNull(nested.getJoins()).isEmpty()) {
      return findSingleRow(nested.getFromItem());
    }
    if (source instanceof Values values
        && values.getExpressions() instanceof ParenthesedExpressionList<?> cells) {
      return cells.stream().<SelectItem<?>>map(SelectItem::from).toList();
    }
    return source instanceof PlainSelect select
            && select.getFromItem() == null
            && select.getWhere() == null
        ? select.getSelectItems()
        : List.of();
  }

  private Optional<String> rewriteMerge(Merge merge) {
    MergeInsert insert = merge.getMergeInsert();
    MergeUpdate update = merge.getMergeUpdate();
    long actionCount = merge.getOperations().stream().filter(each -> !deletesNullRow(each)).count();
    if (insert == null
        || insert.getColumns() == null
        || insert.getAndPredicate() != null
        || actionCount != (update == null ? 1 : 2)
        || (update != null && update.getSide() == MergeSide.SOURCE)
        || sharesSourceColumn(insert, update)
        || !streamConjuncts(merge.getOnCondition()).allMatch(term -> isKeyTerm(term, insert))) {
      return Optional.empty();
    }
    return Optional.of(
        "insert into %s (%s) select %s where not exists (select null from %1$s where %s) on conflict do %s"
            .formatted(
                merge.getTable(),
                formatColumns(insert.getColumns()),
                formatValues(insert.getValues()),
                formatValue(merge.getOnCondition()),
                update == null ? "nothing" : formatUpdate(update)));
  }

  /** Hibernate stores a row of NULLs by deleting it, which an outer join reads as those NULLs. */
  private boolean deletesNullRow(MergeOperation action) {
    return action instanceof MergeDelete delete
        && delete.getAndPredicate() != null
        && streamConjuncts(delete.getAndPredicate())
            .allMatch(
                term ->
                    term instanceof IsNullExpression test
                        && !test.isNot()
                        && !test.isUseNotNull()
                        && findSourceValue(test.getLeftExpression()).isPresent());
  }

  /** The model names one column for each slot, and redaction relies on that name. */
  private boolean sharesSourceColumn(MergeInsert insert, @Nullable MergeUpdate update) {
    List<Column> columns = new ArrayList<>(insert.getColumns());
    List<Expression> values = new ArrayList<>(insert.getValues());
    for (UpdateSet clause : update == null ? List.<UpdateSet>of() : update.getUpdateSets()) {
      columns.addAll(clause.getColumns());
      values.addAll(clause.getValues());
    }
    Map<String, String> targetsBySource = new HashMap<>();
    for (int index = 0; index < columns.size(); index++) {
      String target = normalizeName(columns.get(index).getColumnName());
      for (Column source : ExpressionParts.of(values.get(index)).getColumns()) {
        if (findSourceValue(source).isPresent()
            && !targetsBySource
                .computeIfAbsent(normalizeName(source.getColumnName()), unused -> target)
                .equals(target)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Whether {@code term} equates a column with the value that {@code insert} gives it. */
  private boolean isKeyTerm(Expression term, MergeInsert insert) {
    return term instanceof EqualsTo equality
        && (insertsValue(insert, equality.getLeftExpression(), equality.getRightExpression())
            || insertsValue(insert, equality.getRightExpression(), equality.getLeftExpression()));
  }

  private boolean insertsValue(MergeInsert insert, Expression column, Expression value) {
    return findSourceValue(column).isEmpty()
        && IntStream.range(0, insert.getColumns().size())
            .filter(
                index ->
                    Expressions.isColumn(
                        column, normalizeName(insert.getColumns().get(index).getColumnName())))
            .mapToObj(index -> formatValue(insert.getValues().get(index)))
            .anyMatch(formatValue(value)::equals);
  }

  private String formatUpdate(MergeUpdate update) {
    return update.getUpdateSets().stream()
            .flatMap(
                clause ->
                    IntStream.range(0, clause.getColumns().size())
                        .mapToObj(
                            index ->
                                clause.getColumn(index)
                                    + " = "
                                    + formatValue(clause.getValue(index))))
            .collect(Collectors.joining(", ", "update set ", ""))
        + (update.getAndPredicate() == null
            ? ""
            : " where " + formatValue(update.getAndPredicate()));
  }

  private static String formatColumns(List<Column> columns) {
    return columns.stream().map(Column::getColumnName).collect(Collectors.joining(", "));
  }

  private String formatValues(List<? extends Expression> values) {
    return values.stream().map(this::formatValue).collect(Collectors.joining(", "));
  }

  /** Formats {@code value} with each of the source's columns replaced by its expression. */
  private String formatValue(Expression value) {
    StringBuilder text = new StringBuilder();
    SelectDeParser subqueries = new SelectDeParser(text);
    ExpressionDeParser expressions =
        new ExpressionDeParser(subqueries, text) {
          @Override
          public <S> StringBuilder visit(Column column, S context) {
            return text.append(findSourceValue(column).orElse(column));
          }
        };
    subqueries.setExpressionVisitor(expressions);
    value.accept(expressions);
    return text.toString();
  }

  private Optional<Expression> findSourceValue(Expression reference) {
    return reference instanceof Column column
            && List.of("", sourceAlias).contains(normalizeName(column.getTableName()))
        ? Optional.ofNullable(sourceValues.get(normalizeName(column.getColumnName())))
        : Optional.empty();
  }

  private static Stream<Expression> streamConjuncts(Expression expression) {
    return unwrapExpression(expression) instanceof AndExpression and
        ? Stream.concat(
            streamConjuncts(and.getLeftExpression()), streamConjuncts(and.getRightExpression()))
        : Stream.of(unwrapExpression(expression));
  }
}
