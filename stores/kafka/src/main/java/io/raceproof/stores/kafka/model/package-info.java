/** The meaning and recorded form of Kafka operations. The agent ships this package. */
package io.raceproof.stores.kafka.model;
