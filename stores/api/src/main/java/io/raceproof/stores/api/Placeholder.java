package io.raceproof.stores.api;

import io.raceproof.protocol.event.Resource;
import java.util.List;

/**
 * A seeded cell whose value is unknown.
 *
 * @param cell a snapshot's key, with a field or column unless it is a scalar
 * @param alternatives other values that the cell may have held, best first
 * @param copyRequired whether the code asked for just this value. Unless a run stores a copy, the
 *     code compared it, possibly with a constant that is not among the alternatives.
 */
public record Placeholder(Resource cell, List<String> alternatives, boolean copyRequired) {
  public Placeholder(Resource cell, List<String> alternatives) {
    this(cell, alternatives, false);
  }
}
