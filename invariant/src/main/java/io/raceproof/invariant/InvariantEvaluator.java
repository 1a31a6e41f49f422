package io.raceproof.invariant;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import dev.cel.bundle.Cel;
import dev.cel.bundle.CelFactory;
import dev.cel.common.CelAbstractSyntaxTree;
import dev.cel.common.CelException;
import dev.cel.common.CelFunctionDecl;
import dev.cel.common.CelOptions;
import dev.cel.common.CelOverloadDecl;
import dev.cel.common.types.ListType;
import dev.cel.common.types.SimpleType;
import dev.cel.parser.CelStandardMacro;
import dev.cel.runtime.CelEvaluationException;
import dev.cel.runtime.CelFunctionBinding;
import dev.cel.runtime.CelRuntime;
import io.raceproof.payload.serial.JavaSerialization;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.config.Invariant;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.json.Json;
import io.raceproof.protocol.run.StoreState;
import io.raceproof.protocol.run.StoredValue;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * A compiled invariant.
 *
 * <p>{@code value} and {@code previous} are a string for a scalar, a map of strings for a hash, row
 * or set, and a list of strings for a list. {@code values} lists the values of all matching keys.
 * {@code json(text)} parses a document.
 */
public final class InvariantEvaluator {
  private static final String PREVIOUS = "previous";
  private static final Cel CEL =
      CelFactory.standardCelBuilder()
          .setOptions(CelOptions.current().enableHeterogeneousNumericComparisons(true).build())
          .setStandardMacros(CelStandardMacro.STANDARD_MACROS)
          .addVar("key", SimpleType.STRING)
          .addVar("value", SimpleType.DYN)
          .addVar("values", ListType.create(SimpleType.DYN))
          .addVar(PREVIOUS, SimpleType.DYN)
          .addFunctionDeclarations(
              CelFunctionDecl.newFunctionDeclaration(
                  "json",
                  CelOverloadDecl.newGlobalOverload(
                      "json_string", SimpleType.DYN, SimpleType.STRING)))
          .addFunctionBindings(
              CelFunctionBinding.from("json_string", String.class, InvariantEvaluator::parseJson))
          .setResultType(SimpleType.BOOL)
          .build();

  private static final Map<Invariant, InvariantEvaluator> COMPILED = new ConcurrentHashMap<>();

  private final Invariant invariant;
  private final CelRuntime.Program program;
  private final boolean monotonic;

  private InvariantEvaluator(Invariant invariant) {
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
  public static InvariantEvaluator of(Invariant invariant) {
    return COMPILED.computeIfAbsent(invariant, InvariantEvaluator::new);
  }

  /**
   * Whether a monotonic invariant covers a key that {@code events} write, so that a serial order
   * can harm.
   */
  public static boolean constrainsWriteOrder(Declarations declarations, List<Event> events) {
    return events.stream()
        .flatMap(event -> event.accesses().stream())
        .filter(access -> access.type().isWrite())
        .anyMatch(
            access ->
                declarations.invariants().stream()
                    .anyMatch(
                        each ->
                            each.keys().matches(access.resource().key()) && of(each).monotonic));
  }

  public boolean usesPrevious() {
    return monotonic;
  }

  public Invariant invariant() {
    return invariant;
  }

  public boolean holdsFor(StoreState.Entry entry, StoredValue previous, List<StoredValue> values)
      throws CelEvaluationException {
    return program
        .eval(
            Map.of(
                "key",
                entry.key().key(),
                "value",
                convertValue(entry.value()),
                "values",
                values.stream().map(InvariantEvaluator::convertValue).toList(),
                PREVIOUS,
                convertValue(previous)))
        .equals(true);
  }

  private static Object parseJson(String text) throws CelEvaluationException {
    try {
      return convertNode(Json.MAPPER.readTree(text));
    } catch (JsonProcessingException e) {
      throw new CelEvaluationException("value is not a JSON document", e);
    }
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
