package io.raceproof.protocol.event;

import io.raceproof.protocol.codec.Bytes;

/**
 * The bytes that one event exchanged, after redaction.
 *
 * @param target the {@code host:port} that a call addressed, the {@code :port} on which an entry
 *     arrived, a command's store identity, or the name of a queue or job
 * @param response empty unless {@code completion} is {@code REPLIED}
 */
public record Operation(
    Protocol protocol, String target, Bytes request, Bytes response, Completion completion) {}
