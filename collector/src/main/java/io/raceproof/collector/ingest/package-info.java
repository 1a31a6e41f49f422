/** Receives and acknowledges emitters' batches. */
package io.raceproof.collector.ingest;
