package io.raceproof.replay.oracle;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cel.bundle.Cel;
import dev.cel.bundle.CelFactory;
import dev.cel.common.CelAbstractSyntaxTree;
import dev.cel.common.CelException;
import dev.cel.common.CelFunctionDecl;
import dev.cel.common.CelOptions;
import dev.cel.common.CelOverloadDecl;
import dev.cel.common.types.SimpleType;
import dev.cel.parser.CelStandardMacro;
import dev.cel.runtime.CelEvaluationException;
import dev.cel.runtime.CelFunctionBinding;
import dev.cel.runtime.CelRuntime;
import io.raceproof.payload.serial.JavaSerialization;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.config.Invariant;
import io.raceproof.protocol.run.StoredValue;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * A compiled invariant.
 *
 * <p>{@code value} and {@code previous} are a string for a scalar, a map of strings for a hash, row
 * or set, and a list of strings for a list. {@code json(text)} parses a document.
 */
public final class InvariantEvaluator {
  private static final String PREVIOUS = "previous";
  private static final Cel CEL =
      CelFactory.standardCelBuilder()
          .setOptions(CelOptions.current().enableHeterogeneousNumericComparisons(true).build())
          .setStandardMacros(CelStandardMacro.STANDARD_MACROS)
          .addVar("key", SimpleType.STRING)
          .addVar("value", SimpleType.DYN)
          .addVar(PREVIOUS, SimpleType.DYN)
          .addFunctionDeclarations(
              CelFunctionDecl.newFunctionDeclaration(
                  "json",
                  CelOverloadDecl.newGlobalOverload(
                      "json_string", SimpleType.DYN, SimpleType.STRING)))
          .addFunctionBindings(
              CelFunctionBinding.from(
                  "json_string",
                  String.class,
                  text ->
                      convertNode(
                          Text.parseDocument(text)
                              .orElseThrow(
                                  () ->
                                      new CelEvaluationException("value is not a JSON document")))))
          .setResultType(SimpleType.BOOL)
          .build();

  private final Invariant invariant;
  private final CelRuntime.Program program;
  private final boolean monotonic;

  InvariantEvaluator(Invariant invariant) {
    this.invariant = invariant;
    try {
      CelAbstractSyntaxTree syntaxTree = CEL.compile(invariant.expression()).getAst();
      program = CEL.createProgram(syntaxTree);
      monotonic =
          syntaxTree.getReferenceMap().values().stream()
              .anyMatch(reference -> reference.name().equals(PREVIOUS));
    } catch (CelException e) {
      throw new IllegalArgumentException(
          "invariant " + invariant.name() + " has an invalid expression: " + e.getMessage(), e);
    }
  }

  /** Throws {@link IllegalArgumentException} unless the expression is a valid condition. */
  public static void validate(Invariant invariant) {
    var unused = new InvariantEvaluator(invariant);
  }

  boolean usesPrevious() {
    return monotonic;
  }

  Invariant invariant() {
    return invariant;
  }

  boolean holdsFor(String key, StoredValue value, StoredValue previous)
      throws CelEvaluationException {
    return program
        .eval(Map.of("key", key, "value", convertValue(value), PREVIOUS, convertValue(previous)))
        .equals(true);
  }

  private static Object convertValue(StoredValue value) {
    return switch (value.shape()) {
      case SCALAR -> decodeText(value.elements().get(0).value());
      case SEQUENCE ->
          value.elements().stream().map(element -> decodeText(element.value())).toList();
      case FIELDS, MEMBERS ->
          value.elements().stream()
              .collect(
                  Collectors.toMap(
                      element -> decodeText(element.name()),
                      element -> decodeText(element.value()),
                      (first, second) -> first));
    };
  }

  private static String decodeText(Bytes value) {
    return JavaSerialization.convertToJson(value).toUtf8();
  }

  private static Object convertNode(JsonNode node) {
    if (node.isObject()) {
      return node.properties().stream()
          .filter(property -> !property.getValue().isNull())
          .collect(
              Collectors.toMap(Map.Entry::getKey, property -> convertNode(property.getValue())));
    }
    if (node.isArray()) {
      return node.valueStream().map(InvariantEvaluator::convertNode).toList();
    }
    if (node.isIntegralNumber()) {
      return node.longValue();
    }
    if (node.isNumber()) {
      return node.doubleValue();
    }
    return node.isBoolean() ? node.booleanValue() : node.asText();
  }
}
