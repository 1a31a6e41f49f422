package io.raceproof.replay.store;

import io.raceproof.protocol.event.EventId;
import io.raceproof.protocol.event.Resource;

/**
 * A command of a sandbox run whose result depended on state that the recording does not reveal.
 *
 * @param incidental whether the result is only a by-product of a write, such as a counter's new
 *     value, and equals the result for a key that is not yet created
 * @param reason a sentence for an inconclusive verdict
 * @param remedy the action that would make the state known
 */
public record UnknownRead(
    EventId command, Resource resource, boolean incidental, String reason, String remedy) {}
