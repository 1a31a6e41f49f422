/** Causal labels and the hybrid logical clock. */
package io.raceproof.protocol.clock;
