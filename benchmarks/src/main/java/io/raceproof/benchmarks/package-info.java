/** The benchmark commands. */
package io.raceproof.benchmarks;
