package io.raceproof.replay.oracle;

import io.raceproof.protocol.event.Resource;

/**
 * The unit in which outcomes are compared: one leaf of a stored value, or one distinct effect.
 *
 * @param resource the masked key and field
 * @param path the position inside the value; for an element of a multiset, also its content
 * @param counted whether the cell is an element of a multiset, whose value is its count
 */
record Cell(Resource resource, String path, boolean counted) {
  /** The store name of the cells that count outside effects. */
  static final String EFFECT_STORE = "effect";

  Resource getKey() {
    return resource.withoutField();
  }

  boolean isEffect() {
    return resource.store().equals(EFFECT_STORE);
  }

  /** Returns a text that is equal for the same cell of two orders, users or other entities. */
  String generalize(Inputs inputs) {
    return inputs.generalizeText(resource.key() + " " + resource.field() + " " + path);
  }
}
