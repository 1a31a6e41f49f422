package io.raceproof.replay.oracle;

import com.fasterxml.jackson.databind.JsonNode;
import io.raceproof.payload.DisplayText;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.run.StoreState;
import io.raceproof.protocol.run.StoredValue;
import java.math.BigDecimal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A masked outcome as a map from cell to value. Lists and JSON arrays are multisets: an element is
 * a cell, and its count is the value. So are records whose names are masked.
 */
final class Cells {
  private static final String ABSENT = "<absent>";

  private final Map<Cell, String> values = new LinkedHashMap<>();
  private final ValueMask mask;

  /** The time to live of each of {@code ttlKeys} is a cell too. */
  Cells(StoreState state, List<OutsideCall> effects, ValueMask mask, Set<Resource> ttlKeys) {
    this.mask = mask;
    for (StoreState.Entry entry : state.entries()) {
      if (ttlKeys.contains(entry.key())) {
        Resource ttl = new Resource(entry.key().store(), entry.key().key(), "(seconds to live)");
        addLeaf(mask.maskResource(ttl), "", Long.toString(entry.ttlMillis() / 1000));
      }
      for (StoredValue.Element element : entry.value().elements()) {
        Resource resource =
            mask.maskResource(
                new Resource(
                    entry.key().store(),
                    entry.key().key(),
                    DisplayText.escapeBytes(element.name())));
        String text = Text.decodeBytes(element.value());
        if (entry.value().shape() == StoredValue.Shape.SEQUENCE) {
          countElement(resource, "", text);
        } else {
          Text.parseDocument(text)
              .ifPresentOrElse(
                  document -> addNode(resource, "", document), () -> addLeaf(resource, "", text));
        }
      }
    }
    for (OutsideCall effect : effects) {
      countElement(
          new Resource(Cell.EFFECT_STORE, mask.maskText(effect.getAddress()), ""),
          "",
          effect.describeArguments());
    }
  }

  /** Returns the value of {@code cell}, or a fixed placeholder if it is absent. */
  String getValue(Cell cell) {
    return values.getOrDefault(cell, ABSENT);
  }

  Optional<BigDecimal> findNumber(Cell cell) {
    return Optional.of(getValue(cell))
        .filter(value -> value.matches("-?\\d+(\\.\\d+)?(E-?\\d{1,2})?"))
        .map(BigDecimal::new);
  }

  boolean contains(Cell cell) {
    return values.containsKey(cell);
  }

  boolean agreesOn(Cell cell, Cells other) {
    return getValue(cell).equals(other.getValue(cell));
  }

  Stream<Cell> streamCells() {
    return values.keySet().stream();
  }

  Stream<Cell> streamDifferences(Cells other) {
    return Stream.concat(streamCells(), other.streamCells())
        .distinct()
        .filter(cell -> !agreesOn(cell, other));
  }

  private void addNode(Resource resource, String path, JsonNode node) {
    if (node.isObject()) {
      node.properties()
          .forEach(
              property ->
                  addNode(
                      resource,
                      path + "." + mask.maskText(property.getKey()),
                      property.getValue()));
    } else if (node.isArray()) {
      node.forEach(element -> countElement(resource, path, element.toString()));
    } else if (!node.isNull()) {
      addLeaf(resource, path, node.asText());
    }
  }

  private void addLeaf(Resource resource, String path, String text) {
    if (ValueMask.containsPlaceholder(resource.key() + resource.field() + path)) {
      countElement(resource, path, text);
    } else {
      values.put(
          new Cell(resource, path, false),
          mask.maskValue(resource.key() + " " + resource.field() + path, text));
    }
  }

  private void countElement(Resource resource, String path, String text) {
    // The iteration order of a map, and so of a JSON object's fields, differs between processes.
    String content =
        Text.parseDocument(text).isEmpty()
            ? mask.maskValue(resource.field() + path, text)
            : Text.parseFields(text).stream()
                .map(field -> mask.maskText(field.name() + "=" + field.value()))
                .sorted()
                .collect(Collectors.joining(","));
    values.merge(
        new Cell(resource, path + "[" + content + "]", true),
        "1",
        (count, one) -> Integer.toString(Integer.parseInt(count) + 1));
  }
}
