package io.raceproof.stores.api;

import io.raceproof.protocol.event.Resource;
import java.util.List;

/**
 * A seeded cell whose value is unknown.
 *
 * @param cell a snapshot's key, with a field or column unless it is a scalar
 * @param alternatives other values that the cell may have held, best first
 */
public record Placeholder(Resource cell, List<String> alternatives) {}
