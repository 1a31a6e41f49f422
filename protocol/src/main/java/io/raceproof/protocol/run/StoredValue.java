package io.raceproof.protocol.run;

import io.raceproof.protocol.codec.Bytes;
import java.util.Comparator;
import java.util.List;

/**
 * The content of one key or row.
 *
 * @param elements in list order for a {@code SEQUENCE}; otherwise their order has no meaning
 */
public record StoredValue(Shape shape, List<Element> elements) {
  public StoredValue {
    elements =
        shape == Shape.SEQUENCE
            ? List.copyOf(elements)
            : elements.stream().sorted(Comparator.comparing(Element::name)).toList();
  }

  public static StoredValue ofScalar(Bytes value) {
    return new StoredValue(Shape.SCALAR, List.of(new Element(Bytes.EMPTY, value)));
  }

  public enum Shape {
    /** A string: one element with no name. */
    SCALAR,
    /** A hash or a row: one element for each field or non-null column. */
    FIELDS,
    /** A set or sorted set: each element's name is a member and its value is the score, if any. */
    MEMBERS,
    /** A list or stream: elements have no name. A stream entry is a JSON object without its id. */
    SEQUENCE
  }

  public record Element(Bytes name, Bytes value) {}
}
