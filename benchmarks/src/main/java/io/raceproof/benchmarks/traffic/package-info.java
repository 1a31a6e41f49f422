/** Generates batches for load tests. */
package io.raceproof.benchmarks.traffic;
