/** Observes the body streams of blocking HTTP clients in place. */
package io.raceproof.agent.hook.stream;
