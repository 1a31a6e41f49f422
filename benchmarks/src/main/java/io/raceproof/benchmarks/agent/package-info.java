/** Measures the agent's cost. */
package io.raceproof.benchmarks.agent;
