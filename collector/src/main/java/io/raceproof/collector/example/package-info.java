/**
 * Keeps an example trace of each code site that reads a key, so that a replay can run a harm's
 * readers. Both collectors that store a batch sample it, so each site has two holders without any
 * coordination.
 */
package io.raceproof.collector.example;
