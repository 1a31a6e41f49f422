package io.raceproof.payload.format;

import org.jspecify.annotations.Nullable;

/**
 * Receives the structure of a document in order. Names and values are the decoded bytes {@code
 * text[start, end)}, which the visitor must not modify. It returns their replacement, or null to
 * keep them. A value may itself be a document, which the visitor has to parse.
 */
public interface DocumentVisitor {
  /** The bound on the nesting of the containers that {@link #skipChildren} omits. */
  int MAX_SKIPPED_DEPTH = 8;

  /** The syntax of a value, which its replacement must have too. */
  enum ValueType {
    /** Text or binary content. */
    STRING,
    NUMBER,
    /** {@code true}, {@code false}, {@code null} or raw bits. It cannot be replaced. */
    CONSTANT,
    /** The input from a syntax error on. It is visited last, and open containers are not ended. */
    UNPARSED
  }

  /** Starts a container in which a name precedes each child. */
  void beginFields();

  void beginElements();

  void endContainer();

  /**
   * Precedes a JSON container at {@code start} of a document that ends at {@code end}. Returns the
   * container's length to omit its visit, or 0.
   */
  default int skipContainer(byte[] text, int start, int end) {
    return 0;
  }

  /**
   * Precedes a child at {@code start} of a JSON object if {@code named}, and else of an array.
   * Returns the end of the last of the well-formed children from there on whose visit is omitted,
   * or {@code start}.
   */
  default int skipChildren(byte[] text, int start, int end, boolean named) {
    return start;
  }

  /**
   * Precedes the {@link #endContainer} of the innermost JSON container that spans more than half of
   * its document, if nothing in it was replaced.
   */
  default void markUnchangedContainer(byte[] text, int start, int end) {}

  /**
   * Precedes the {@link ValueType#UNPARSED} rest of a JSON document of {@code length} bytes that is
   * cut off.
   */
  default void markPrematureEnd(int length) {}

  /** Precedes a message's fields, for each of them that holds an enum's {@code constant}. */
  default void announceConstant(String name, String constant) {}

  byte @Nullable [] visitName(byte[] text, int start, int end);

  byte @Nullable [] visitValue(ValueType type, byte[] text, int start, int end);
}
