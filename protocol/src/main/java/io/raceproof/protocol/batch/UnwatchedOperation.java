package io.raceproof.protocol.batch;

/** A gap in coverage: an unknown command, unparsed SQL or an unsupported library version. */
public record UnwatchedOperation(String library, String description, long count) {}
