/** Measures the cost of replays. */
package io.raceproof.benchmarks.sandbox;
