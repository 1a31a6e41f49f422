package io.raceproof.stores.sql.model;

import io.raceproof.stores.sql.model.StatementModel.Assignment;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;
import net.sf.jsqlparser.expression.BinaryExpression;
import net.sf.jsqlparser.expression.BooleanValue;
import net.sf.jsqlparser.expression.CastExpression;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.expression.Function;
import net.sf.jsqlparser.expression.LongValue;
import net.sf.jsqlparser.expression.NullValue;
import net.sf.jsqlparser.expression.SignedExpression;
import net.sf.jsqlparser.expression.StringValue;
import net.sf.jsqlparser.expression.operators.arithmetic.Addition;
import net.sf.jsqlparser.expression.operators.arithmetic.Subtraction;
import net.sf.jsqlparser.expression.operators.conditional.OrExpression;
import net.sf.jsqlparser.expression.operators.relational.EqualsTo;
import net.sf.jsqlparser.expression.operators.relational.ExpressionList;
import net.sf.jsqlparser.expression.operators.relational.InExpression;
import net.sf.jsqlparser.schema.Column;
import org.jspecify.annotations.Nullable;

/** Interprets JSqlParser expressions in which each literal holds the index of its slot. */
final class Expressions {
  private Expressions() {}

  static String normalizeName(@Nullable String name) {
    return name == null ? "" : name.replace("\"", "").replace("`", "").toLowerCase(Locale.ROOT);
  }

  static <T> List<T> emptyIfNull(@Nullable List<T> list) {
    return list == null ? List.of() : list;
  }

  /** Removes parentheses and casts. */
  static Expression unwrapExpression(Expression expression) {
    if (expression instanceof ExpressionList<?> list && list.size() == 1) {
      return unwrapExpression(list.get(0));
    }
    return expression instanceof CastExpression cast
        ? unwrapExpression(cast.getLeftExpression())
        : expression;
  }

  /** Also removes a COALESCE, leaving its first argument. */
  static Expression unwrapDefault(Expression expression) {
    return findFirstArgument(expression, "coalesce|ifnull")
        .map(Expressions::unwrapDefault)
        .orElseGet(() -> unwrapExpression(expression));
  }

  static Optional<Expression> findFirstArgument(Expression expression, String namePattern) {
    return unwrapExpression(expression) instanceof Function function
            && normalizeName(function.getName()).matches(namePattern)
            && !emptyIfNull(function.getParameters()).isEmpty()
        ? Optional.of(function.getParameters().get(0))
        : Optional.empty();
  }

  /** Rewrites {@code a = 1 OR a = 2} as {@code a IN (1, 2)}. */
  static Optional<Expression> toInList(Expression disjunction) {
    List<Expression> terms = streamDisjuncts(disjunction).toList();
    ExpressionList<Expression> values = new ExpressionList<>();
    if (!(terms.get(0) instanceof EqualsTo first)) {
      return Optional.empty();
    }
    for (Expression term : terms) {
      if (!(term instanceof EqualsTo equality)
          || !equality
              .getLeftExpression()
              .toString()
              .equals(first.getLeftExpression().toString())) {
        return Optional.empty();
      }
      values.add(equality.getRightExpression());
    }
    return Optional.of(new InExpression(first.getLeftExpression(), values));
  }

  private static Stream<Expression> streamDisjuncts(Expression expression) {
    return unwrapExpression(expression) instanceof OrExpression or
        ? Stream.concat(
            streamDisjuncts(or.getLeftExpression()), streamDisjuncts(or.getRightExpression()))
        : Stream.of(unwrapExpression(expression));
  }

  static Operand toOperand(Expression wrapped) {
    Expression expression = unwrapExpression(wrapped);
    if (expression instanceof LongValue slot) {
      return Operand.ofSlot((int) slot.getValue());
    }
    if (expression instanceof StringValue slot) {
      return Operand.ofSlot(Integer.parseInt(slot.getValue().strip()));
    }
    if (expression instanceof Function function
        && normalizeName(function.getName()).matches("unhex|uuid_to_bin")
        && !emptyIfNull(function.getParameters()).isEmpty()) {
      ExpressionList<?> arguments = function.getParameters();
      return toOperand(arguments.get(0))
          .decodeHex(
              arguments.size() > 1
                  ? toOperand(arguments.get(1))
                  : Operand.ofConstant(SqlValue.NULL));
    }
    if (expression instanceof BooleanValue literal) {
      return Operand.ofConstant(SqlValue.ofBoolean(literal.getValue()));
    }
    if (expression instanceof SignedExpression signed && signed.getSign() == '-') {
      return toOperand(signed.getExpression()).negate();
    }
    return expression instanceof NullValue ? Operand.ofConstant(SqlValue.NULL) : Operand.UNKNOWN;
  }

  /**
   * Interprets {@code column = value}. In an upsert, {@code value} may refer to {@code
   * proposedRow}.
   */
  static Assignment toAssignment(String column, Expression value, List<Assignment> proposedRow) {
    Optional<Operand> proposed = findProposedValue(value, proposedRow);
    if (proposed.isPresent()) {
      return new Assignment(column, Assignment.Mode.SET, proposed.get());
    }
    if (unwrapExpression(value) instanceof BinaryExpression sum
        && (sum instanceof Addition || sum instanceof Subtraction)
        && isColumn(unwrapDefault(sum.getLeftExpression()), column)
        && findProposedValue(sum.getLeftExpression(), proposedRow).isEmpty()) {
      Operand amount =
          findProposedValue(sum.getRightExpression(), proposedRow)
              .orElseGet(() -> toOperand(sum.getRightExpression()));
      if (amount.isKnown()) {
        return new Assignment(
            column, Assignment.Mode.ADD, sum instanceof Addition ? amount : amount.negate());
      }
    }
    ExpressionParts parts = ExpressionParts.of(value);
    boolean derived = !parts.getColumns().isEmpty() || !parts.getSubqueries().isEmpty();
    return new Assignment(
        column, derived ? Assignment.Mode.DERIVE : Assignment.Mode.SET, toOperand(value));
  }

  static boolean isColumn(Expression expression, String name) {
    return expression instanceof Column column
        && normalizeName(column.getColumnName()).equals(name);
  }

  /** Resolves {@code EXCLUDED.c}, {@code NEW.c} and {@code VALUES(c)}. */
  private static Optional<Operand> findProposedValue(
      Expression value, List<Assignment> proposedRow) {
    Optional<Expression> reference =
        unwrapExpression(value) instanceof Column column
                && normalizeName(column.getTableName()).matches("excluded|new")
            ? Optional.of(column)
            : findFirstArgument(value, "values?");
    return reference.flatMap(
        source ->
            proposedRow.stream()
                .filter(cell -> isColumn(source, cell.column()))
                .map(Assignment::operand)
                .findFirst());
  }
}
