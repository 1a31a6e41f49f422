/** The private Kafka server of a sandbox, and its initial state. */
package io.raceproof.stores.kafka.server;
