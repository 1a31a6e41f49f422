package io.raceproof.replay.run;

import io.raceproof.protocol.run.Run;

/**
 * Two runs of one schedule that consumed different clock readings and random values. What differs
 * between them is noise.
 *
 * @param stateful whether the services remember earlier requests, as with a sequence number in
 *     memory
 */
public record Repetition(Run original, Run perturbed, boolean stateful) {}
