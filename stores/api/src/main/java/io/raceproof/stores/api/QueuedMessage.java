package io.raceproof.stores.api;

import io.raceproof.protocol.event.Event;
import org.jspecify.annotations.Nullable;

/**
 * A message that waits for a consumer.
 *
 * @param entry its recorded delivery or, if it has none, one to the same consumer
 * @param publish the command of this run that published it; null if it comes from the recording
 */
public record QueuedMessage(Event entry, @Nullable Event publish) {}
