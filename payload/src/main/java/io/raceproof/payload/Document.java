package io.raceproof.payload;

import java.util.List;
import java.util.Map;

/** The data of a body or stored value, independent of its encoding. See {@link Documents}. */
public sealed interface Document {
  /** Named children. They iterate in document order, which equality ignores. */
  record Fields(Map<String, Document> fields) implements Document {}

  /** An array, or the values of a repeated name. */
  record Elements(List<Document> elements) implements Document {}

  /** A string, a number or constant as it was written, or content of no known format. */
  record Text(String text) implements Document {}
}
