/** Keeps two durable copies of each batch. */
package io.raceproof.collector.replication;
