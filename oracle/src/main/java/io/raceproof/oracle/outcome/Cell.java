package io.raceproof.oracle.outcome;

import io.raceproof.protocol.event.Resource;
import org.jspecify.annotations.Nullable;

/**
 * The unit in which outcomes are compared: a field, a column, a value in a document, an element or
 * a call.
 *
 * @param resource the key or call address, with noise masked, and the field
 * @param element the content of a collection's element, whose cell holds its count; otherwise null
 */
public record Cell(Kind kind, Resource resource, String path, @Nullable String element) {
  public enum Kind {
    STATE,
    /** An accepted call that is a declared effect. */
    EFFECT,
    /** An accepted call to an undeclared dependency. */
    CALL
  }

  public boolean isState() {
    return kind == Kind.STATE;
  }

  public Resource getKey() {
    return resource.withoutField();
  }

  /** Whether the cells are equal, or elements of one collection. */
  public boolean hasSameLocation(Cell other) {
    return resource.equals(other.resource) && path.equals(other.path);
  }
}
