/** Measures collectors against Kafka. */
package io.raceproof.benchmarks.overload;
