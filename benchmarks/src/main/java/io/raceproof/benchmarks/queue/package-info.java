/** Measures the controllers' replay queue with stand-ins for collectors and sandbox slots. */
package io.raceproof.benchmarks.queue;
