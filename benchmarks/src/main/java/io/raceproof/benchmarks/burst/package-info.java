/** Measures the time to report when many bugs appear at once. */
package io.raceproof.benchmarks.burst;
