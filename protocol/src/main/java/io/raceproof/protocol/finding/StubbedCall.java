package io.raceproof.protocol.finding;

/**
 * A call that the sandbox answered from the recording.
 *
 * @param borrowed whether the reply was recorded for another request
 */
public record StubbedCall(String description, boolean borrowed) {}
