/** Hooks for Kafka clients. */
package io.raceproof.agent.hook.kafka;
