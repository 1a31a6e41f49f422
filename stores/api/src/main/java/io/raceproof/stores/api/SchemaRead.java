package io.raceproof.stores.api;

import io.raceproof.protocol.event.Resource;
import java.time.Instant;

/**
 * An agent's next read of the schema that a command carries.
 *
 * @param changeKey the key that an event of that agent reads if the schema has changed
 */
public record SchemaRead(Resource changeKey, Instant dueAt) {}
