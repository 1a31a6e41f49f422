package io.raceproof.stores.api;

import io.raceproof.protocol.event.Resource;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * An agent's next read of the schema that a command carries.
 *
 * @param changeKey the key that an event of that agent reads if the schema has changed
 * @param completionKey the key that an event of that agent reads after each read of the schema;
 *     null if the agent predates such events
 */
public record SchemaRead(Resource changeKey, @Nullable Resource completionKey, Instant dueAt) {}
