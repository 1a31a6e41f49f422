/** Compares causal clock designs. */
package io.raceproof.benchmarks.clocks;
