/** Passes events to the emitter in production. */
package io.raceproof.agent.record;
