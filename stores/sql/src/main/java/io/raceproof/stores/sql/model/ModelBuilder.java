package io.raceproof.stores.sql.model;

import static io.raceproof.stores.sql.model.Expressions.emptyIfNull;
import static io.raceproof.stores.sql.model.Expressions.normalizeName;

import io.raceproof.stores.sql.model.StatementModel.Assignment;
import io.raceproof.stores.sql.model.StatementModel.JoinCondition;
import io.raceproof.stores.sql.model.StatementModel.Output;
import io.raceproof.stores.sql.model.StatementModel.Trait;
import io.raceproof.stores.sql.model.TableScan.Role;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.expression.operators.relational.ExistsExpression;
import net.sf.jsqlparser.parser.Node;
import net.sf.jsqlparser.schema.Column;
import net.sf.jsqlparser.schema.Table;
import net.sf.jsqlparser.statement.select.FromItem;
import net.sf.jsqlparser.statement.select.Join;
import net.sf.jsqlparser.statement.select.Limit;
import net.sf.jsqlparser.statement.select.OrderByElement;
import net.sf.jsqlparser.statement.select.ParenthesedFromItem;
import net.sf.jsqlparser.statement.select.ParenthesedSelect;
import net.sf.jsqlparser.statement.select.PlainSelect;
import net.sf.jsqlparser.statement.select.Select;
import net.sf.jsqlparser.statement.select.SelectItem;
import net.sf.jsqlparser.statement.select.SetOperationList;
import net.sf.jsqlparser.statement.select.TableFunction;
import net.sf.jsqlparser.statement.select.WithItem;
import org.jspecify.annotations.Nullable;

/** Collects what one statement reads, by walking its queries. */
final class ModelBuilder {
  private final List<ScanBuilder> scans = new ArrayList<>();
  private final List<JoinCondition> joins = new ArrayList<>();
  private List<Output> outputs = List.of();
  private final Set<Trait> traits = EnumSet.noneOf(Trait.class);
  private final Set<String> virtualTables = new HashSet<>(Set.of("dual"));
  private final Set<PlainSelect> queries = Collections.newSetFromMap(new IdentityHashMap<>());
  private @Nullable Operand limit;
  private List<String> sortColumns = List.of();

  ScanBuilder addScan(Table table, Role role) {
    ScanBuilder scan = new ScanBuilder(scans.size(), table, role);
    scans.add(scan);
    return scan;
  }

  /** Adds the queries under {@code node} that are in clauses without a model, such as RETURNING. */
  void addRemainingQueries(Node node, QueryScope scope) {
    if (node.jjtGetValue() instanceof PlainSelect query && !queries.contains(query)) {
      addQuery(query, scope, false);
    }
    for (int index = 0; index < node.jjtGetNumChildren(); index++) {
      addRemainingQueries(node.jjtGetChild(index), scope);
    }
  }

  void addJoin(JoinCondition join) {
    joins.add(join);
  }

  void addTrait(Trait trait) {
    traits.add(trait);
  }

  void setLimit(@Nullable Limit clause) {
    if (clause != null) {
      limit =
          clause.getOffset() == null
              ? Expressions.toOperand(clause.getRowCount())
              : Operand.UNKNOWN;
    }
  }

  void addWithItems(@Nullable List<WithItem<?>> items) {
    for (WithItem<?> item : emptyIfNull(items)) {
      if (!(item.getParenthesedStatement() instanceof Select query)) {
        throw new UnsupportedOperationException("data-modifying WITH clause");
      }
      addQuery(query, null, false);
      virtualTables.add(normalizeName(item.getAliasName()));
    }
  }

  /**
   * Adds a query and returns its select list. Its rows are the statement's result if {@code
   * returned} is true.
   */
  List<Output> addQuery(Select query, @Nullable QueryScope parent, boolean returned) {
    addWithItems(query.getWithItemsList());
    if (query.getForMode() != null) {
      traits.add(Trait.LOCKING);
    }
    if (returned) {
      setLimit(query.getLimit());
      if (query.getFetch() != null) {
        Expression rowCount = query.getFetch().getExpression();
        limit =
            rowCount == null
                ? Operand.ofConstant(SqlValue.ofNumber(1))
                : Expressions.toOperand(rowCount);
      }
      if (query.getOffset() != null || query.isSkipLocked()) {
        limit = Operand.UNKNOWN;
      }
    }
    List<Output> selectList = List.of();
    if (query instanceof ParenthesedSelect nested) {
      selectList = addQuery(nested.getSelect(), parent, returned);
    } else if (query instanceof SetOperationList union) {
      union.getSelects().forEach(branch -> addQuery(branch, parent, false));
    } else if (query instanceof PlainSelect select) {
      queries.add(select);
      selectList = addPlainSelect(select, new QueryScope(this, parent), returned);
    }
    if (returned) {
      outputs = selectList;
    }
    return selectList;
  }

  /** Adds a FROM clause, and returns whether it consists of inner and left joins of tables. */
  boolean addSources(
      @Nullable FromItem source, @Nullable List<Join> joinClauses, QueryScope scope, Role role) {
    boolean plain = source == null;
    if (source instanceof Table table && !virtualTables.contains(normalizeName(table.getName()))) {
      scope.addTable(table, role);
      plain = true;
    } else if (source instanceof ParenthesedFromItem nested) {
      plain = addSources(nested.getFromItem(), nested.getJoins(), scope, role);
    } else if (source instanceof Select subquery) {
      addQuery(subquery, scope, false);
    } else if (source instanceof TableFunction call) {
      scope.addValue(call.getFunction());
    }
    for (Join join : emptyIfNull(joinClauses)) {
      plain &=
          addSources(
              join.getFromItem(),
              null,
              scope,
              role == Role.INNER && join.isLeft() ? Role.OUTER : role);
      plain &=
          !join.isRight()
              && !join.isFull()
              && !join.isNatural()
              && emptyIfNull(join.getUsingColumns()).isEmpty();
      join.getOnExpressions().forEach(scope::addFilter);
      emptyIfNull(join.getUsingColumns()).forEach(scope::addOrdering);
    }
    if (!plain) {
      scope.markInexact();
    }
    return plain;
  }

  StatementModel build(
      StatementModel.Kind kind, List<List<Assignment>> insertedRows, List<Assignment> assignments) {
    return new StatementModel(
        kind,
        scans.stream().map(ScanBuilder::build).toList(),
        List.copyOf(joins),
        List.copyOf(outputs),
        insertedRows,
        assignments,
        limit,
        sortColumns,
        Set.copyOf(traits));
  }

  private List<Output> addPlainSelect(PlainSelect select, QueryScope scope, boolean returned) {
    if (returned
        && select.getFromItem() == null
        && select.getSelectItems().size() == 1
        && select.getSelectItem(0).getExpression() instanceof ExistsExpression test
        && !test.isNot()
        && test.getRightExpression() instanceof Select subquery) {
      addQuery(subquery, scope, true);
      scans.forEach(scan -> scan.valueColumns.clear());
      return List.of(new Output(Output.Form.EXISTS, List.of()));
    }
    addSources(
        select.getFromItem(), select.getJoins(), scope, returned ? Role.INNER : Role.SUBQUERY);
    scope.addWhereClause(select.getWhere());
    List<Output> selectList = new ArrayList<>();
    for (SelectItem<?> item : select.getSelectItems()) {
      selectList.addAll(SelectList.interpretItem(item.getExpression(), scope));
    }
    if (select.getGroupBy() != null) {
      scope.addOrdering(select.getGroupBy().getGroupByExpressionList());
      if (returned) {
        traits.add(Trait.GROUPED);
      }
    }
    if (select.getHaving() != null) {
      scope.addOrdering(select.getHaving());
      if (SelectList.hasAggregate(select.getHaving())) {
        traits.add(Trait.AGGREGATE_FILTER);
      }
    }
    if (select.getHaving() != null || select.getDistinct() != null) {
      scope.markInexact();
    }
    emptyIfNull(select.getOrderByElements())
        .forEach(element -> scope.addOrdering(element.getExpression()));
    if (returned) {
      sortColumns =
          emptyIfNull(select.getOrderByElements()).stream()
              .map(OrderByElement::getExpression)
              .filter(Column.class::isInstance)
              .map(column -> normalizeName(((Column) column).getColumnName()))
              .toList();
    }
    return selectList;
  }
}
