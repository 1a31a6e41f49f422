package io.raceproof.stores.sql.model;

import static io.raceproof.stores.sql.model.Expressions.findFirstArgument;
import static io.raceproof.stores.sql.model.Expressions.unwrapExpression;

import io.raceproof.stores.sql.model.StatementModel.Output;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.expression.Function;
import net.sf.jsqlparser.expression.JsonExpression;
import net.sf.jsqlparser.expression.JsonFunction;
import net.sf.jsqlparser.expression.JsonFunctionType;
import net.sf.jsqlparser.schema.Column;

/** Interprets a select item that extracts one field from a JSON column. */
final class JsonPaths {
  private static final String EXTRACTING_FUNCTION =
      "json_(extract|value|unquote)|jsonb?_extract_path(_text)?";

  private JsonPaths() {}

  static Optional<Output> interpretItem(Expression item, QueryScope scope) {
    List<Expression> parts = listParts(item);
    List<Operand> path = parts.stream().skip(1).map(Expressions::toOperand).toList();
    return parts.get(0) instanceof Column column
            && !path.isEmpty()
            && path.stream().allMatch(Operand::isKnown)
        ? Optional.of(Output.ofJsonField(scope.resolveColumn(column), path))
        : Optional.empty();
  }

  /** Returns the document of {@code wrapped}, followed by the parts of its path. */
  private static List<Expression> listParts(Expression wrapped) {
    Expression expression = unwrapExpression(wrapped);
    List<Expression> arguments = new ArrayList<>();
    if (expression instanceof JsonExpression chain) {
      arguments.add(chain.getExpression());
      chain.getIdentList().forEach(step -> arguments.add(step.getKey()));
    } else if (expression instanceof JsonFunction call
        && call.getType() == JsonFunctionType.VALUE) {
      arguments.add(call.getInputExpression().getExpression());
      arguments.add(call.getJsonPathExpression());
    } else if (expression instanceof Function call
        && findFirstArgument(call, EXTRACTING_FUNCTION).isPresent()) {
      arguments.addAll(call.getParameters());
    } else {
      return List.of(expression);
    }
    return arguments.stream().flatMap(argument -> listParts(argument).stream()).toList();
  }
}
