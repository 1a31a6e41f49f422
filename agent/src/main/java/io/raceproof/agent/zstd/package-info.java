/** Loads zstd without exposing it to the service. */
package io.raceproof.agent.zstd;
