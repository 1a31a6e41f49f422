package io.raceproof.stores.api;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.run.StoreState;
import io.raceproof.protocol.run.StoredValue;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * A seeded cell whose value is unknown.
 *
 * @param cell a snapshot's key, with a field or column unless it is a scalar
 * @param alternatives other values that the cell may have held, best first
 * @param copyRequired whether the code asked for just this value. Unless a run outputs a copy, the
 *     code compared it, possibly with a constant that is not among the alternatives.
 */
public record Placeholder(Resource cell, List<String> alternatives, boolean copyRequired) {
  public Placeholder(Resource cell, List<String> alternatives) {
    this(cell, alternatives, false);
  }

  /** Returns the entries of {@code seed} that give each cell its alternative at that index. */
  public static List<StoreState.Entry> listReplacements(
      List<Placeholder> placeholders, StoreState seed, int variantIndex) {
    Map<Resource, StoreState.Entry> entries = new LinkedHashMap<>();
    for (Placeholder placeholder : placeholders) {
      Resource key = placeholder.cell().withoutField();
      List<String> values = new ArrayList<>(placeholder.alternatives());
      placeholder.findValue(seed).filter(current -> values.size() > 1).ifPresent(values::remove);
      Bytes field = Bytes.ofUtf8(placeholder.cell().field());
      StoreState.Entry entry =
          Stream.concat(entries.values().stream(), seed.entries().stream())
              .filter(each -> each.key().equals(key))
              .findFirst()
              .orElseGet(
                  () ->
                      new StoreState.Entry(
                          key,
                          new StoredValue(
                              field.isEmpty() ? StoredValue.Shape.SCALAR : StoredValue.Shape.FIELDS,
                              List.of())));
      List<StoredValue.Element> elements = new ArrayList<>(entry.value().elements());
      elements.removeIf(element -> element.name().equals(field));
      elements.add(
          new StoredValue.Element(field, Bytes.ofUtf8(values.get(variantIndex % values.size()))));
      entries.put(
          key,
          new StoreState.Entry(
              key, new StoredValue(entry.value().shape(), elements), entry.ttlMillis()));
    }
    return List.copyOf(entries.values());
  }

  public Optional<String> findValue(StoreState state) {
    return state.findValue(cell).stream()
        .flatMap(value -> value.elements().stream())
        .filter(element -> element.name().toUtf8().equals(cell.field()))
        .map(element -> element.value().toUtf8())
        .findFirst();
  }

  Placeholder renameCell(UnaryOperator<Resource> renaming) {
    return new Placeholder(renaming.apply(cell), alternatives, copyRequired);
  }
}
