/** Measures collectors against Kafka. */
package io.raceproof.benchmarks.ingest;
