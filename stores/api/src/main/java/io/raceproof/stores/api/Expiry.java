package io.raceproof.stores.api;

import io.raceproof.protocol.event.EventId;
import io.raceproof.protocol.event.Resource;

/**
 * An expiry that the recording shows.
 *
 * @param setBy the command that set the key's time to live
 * @param atMicros when the key expired
 * @param observedBy the first command that accessed the key afterwards
 */
public record Expiry(Resource key, EventId setBy, long atMicros, EventId observedBy) {}
